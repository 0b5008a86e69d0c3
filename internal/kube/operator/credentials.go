package operator

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/util/retry"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/cli/config"
)

// founders is the number of controllers, and of the store's first nodes.
const founders = 3

// OpenCredentials returns the cluster whose directory is in the Secret NAME-cluster. It founds one if the release has never had any.
// Helm does not own that Secret, so no uninstall deletes the key to the snapshots.
func (r Release) OpenCredentials(ctx context.Context, ownStore bool) (*config.Cluster, error) {
	secrets, name := r.Kube.CoreV1().Secrets(r.Namespace), r.object("cluster")
	// Another replica makes the Secret first, and this later.
	_, published := r.Kube.CoreV1().ConfigMaps(r.Namespace).Get(ctx, r.object("ca"), metav1.GetOptions{})
	if published != nil && !apierrors.IsNotFound(published) {
		return nil, published
	}
	secret, err := secrets.Get(ctx, name, metav1.GetOptions{})
	if apierrors.IsNotFound(err) && published == nil {
		return nil, fmt.Errorf("the Secret %s is missing, and no snapshot can be read without it: restore it from your copy. "+
			"To begin anew, delete the ConfigMap %s and all of the store's data", name, r.object("ca"))
	}
	if apierrors.IsNotFound(err) {
		if secret, err = r.found(name, ownStore); err == nil {
			secret, err = secrets.Create(ctx, secret, metav1.CreateOptions{})
		}
		if apierrors.IsAlreadyExists(err) {
			secret, err = secrets.Get(ctx, name, metav1.GetOptions{})
		}
	}
	if err != nil {
		return nil, err
	}
	cluster, err := openSecret(secret)
	switch first := r.hosts(pki.Controller)[0]; {
	case err != nil:
		return nil, fmt.Errorf("the Secret %s: %w", name, err)
	case ownStore != (len(cluster.Shared.StorePeers) > 0):
		return nil, fmt.Errorf("the Secret %s was made for the other kind of store, which has the actors: put s3.endpoint back as it was", name)
	case !slices.ContainsFunc(cluster.Shared.Controllers, func(address string) bool { return strings.HasPrefix(address, first+":") }):
		return nil, fmt.Errorf("the Secret %s does not list the controller %s: install under the name, namespace and clusterDomain that it was made for", name, first)
	}
	return cluster, nil
}

func (r Release) hosts(role pki.Role) (hosts []string) {
	for n := 1; n <= founders; n++ {
		hosts = append(hosts, r.podHost(r.object(config.NodeName(role, n))))
	}
	return hosts
}

func (r Release) found(name string, ownStore bool) (*corev1.Secret, error) {
	var stores []string
	if ownStore {
		stores = r.hosts(pki.Store)
	}
	cluster, err := config.NewCluster(r.hosts(pki.Controller), stores)
	if err != nil {
		return nil, err
	}
	cluster.Shared.Scheme = "https"
	secret := &corev1.Secret{ObjectMeta: metav1.ObjectMeta{Name: name}, Data: map[string][]byte{}}
	return secret, inTemporary(func(dir string) error {
		if err := cluster.Save(dir); err != nil {
			return err
		}
		files, err := os.ReadDir(dir)
		for _, file := range files {
			data, readErr := os.ReadFile(filepath.Join(dir, file.Name()))
			secret.Data[file.Name()], err = data, errors.Join(err, readErr)
		}
		return err
	})
}

func openSecret(secret *corev1.Secret) (cluster *config.Cluster, err error) {
	if len(secret.Data[config.KeyFile]) == 0 || len(secret.Data[config.SharedFile]) == 0 {
		return nil, fmt.Errorf("it lacks %s or %s: restore it from your copy", config.KeyFile, config.SharedFile)
	}
	err = inTemporary(func(dir string) error {
		for name, data := range secret.Data {
			if err := os.WriteFile(filepath.Join(dir, name), data, 0o600); err != nil {
				return err
			}
		}
		cluster, err = config.OpenCluster(dir)
		return err
	})
	return cluster, err
}

func inTemporary(use func(dir string) error) error {
	dir, err := os.MkdirTemp("", "stet-cluster-")
	if err != nil {
		return err
	}
	return errors.Join(use(dir), os.RemoveAll(dir))
}

// PublishCredentials keeps the authority's certificate in the ConfigMap NAME-ca, an admin's bundle that names those addresses
// in the Secret NAME-admin, and a monitor's certificate in NAME-monitor. A certificate that is there already stays.
func (r Release) PublishCredentials(ctx context.Context, cluster *config.Cluster, addresses []string) error {
	ca := cluster.Authority().CertPEM()
	maps, name := r.Kube.CoreV1().ConfigMaps(r.Namespace), r.object("ca")
	known, err := maps.Create(ctx, &corev1.ConfigMap{ObjectMeta: metav1.ObjectMeta{Name: name}, Data: map[string]string{config.CAFile: string(ca)}}, metav1.CreateOptions{})
	if apierrors.IsAlreadyExists(err) {
		known, err = maps.Get(ctx, name, metav1.GetOptions{})
	}
	if err != nil {
		return err
	}
	if known.Data[config.CAFile] != string(ca) {
		return fmt.Errorf("the Secret %s is not that of the cluster in the ConfigMap %s: restore the right one", r.object("cluster"), name)
	}
	identity := func(role pki.Role, kept []byte) ([]byte, error) {
		id, err := pki.Parse(kept)
		if err != nil || string(id.AuthorityPEM()) != string(ca) {
			if id, err = cluster.Authority().Issue(role, string(role)); err != nil {
				return nil, err
			}
		}
		return id.PEM(), nil
	}
	return errors.Join(
		r.editSecret(ctx, "admin", func(data map[string][]byte) error {
			kept, _ := config.Parse(config.AdminFile, strings.NewReader(string(data[config.AdminFile]))) // One that is damaged is replaced.
			pem, err := identity(pki.Admin, []byte(kept.Identity))
			data[config.AdminFile] = config.File{Controllers: addresses, Identity: string(pem)}.Encode()
			return err
		}),
		r.editSecret(ctx, "monitor", func(data map[string][]byte) (err error) {
			const file = "monitor.pem"
			data[config.CAFile] = ca
			data[file], err = identity(pki.Monitor, data[file])
			return err
		}))
}

// editSecret changes one of the release's Secrets, or makes it.
func (r Release) editSecret(ctx context.Context, suffix string, edit func(map[string][]byte) error) error {
	secrets, name := r.Kube.CoreV1().Secrets(r.Namespace), r.object(suffix)
	raced := func(err error) bool { return apierrors.IsConflict(err) || apierrors.IsAlreadyExists(err) }
	return retry.OnError(retry.DefaultRetry, raced, func() error {
		secret, err := secrets.Get(ctx, name, metav1.GetOptions{})
		missing := apierrors.IsNotFound(err)
		if missing {
			secret = &corev1.Secret{ObjectMeta: metav1.ObjectMeta{Name: name}}
		} else if err != nil {
			return err
		}
		if secret.Data == nil {
			secret.Data = map[string][]byte{}
		}
		if err := edit(secret.Data); err != nil {
			return err
		}
		if missing {
			_, err = secrets.Create(ctx, secret, metav1.CreateOptions{})
		} else {
			_, err = secrets.Update(ctx, secret, metav1.UpdateOptions{})
		}
		return err
	})
}

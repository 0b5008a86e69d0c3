package operator

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/tools/cache"

	"github.com/stet-run/stet/internal/base/timers"
)

// watchAgain spaces the attempts to follow the API server. An informer would back off to a minute, which outlasts a spot notice.
const watchAgain = time.Second

// A collection is a typed client of one kind of object, whose list has the type L.
type collection[L runtime.Object] interface {
	List(context.Context, metav1.ListOptions) (L, error)
	Watch(context.Context, metav1.ListOptions) (watch.Interface, error)
}

// A filling is a cache that tells when it has its first list.
type filling struct {
	cache.Indexer
	filled func()
}

func (f filling) Replace(objects []any, version string) error {
	defer f.filled()
	return f.Indexer.Replace(objects, version)
}

// mirror returns a cache that follows the objects with those labels until ctx ends. It first waits for them, or for that end.
func mirror[L runtime.Object](ctx context.Context, r Release, from collection[L], selector string, kind runtime.Object) cache.Indexer {
	source := &cache.ListWatch{
		ListWithContextFunc: func(ctx context.Context, o metav1.ListOptions) (runtime.Object, error) {
			o.LabelSelector = selector
			return from.List(ctx, o)
		},
		WatchFuncWithContext: func(ctx context.Context, o metav1.ListOptions) (watch.Interface, error) {
			o.LabelSelector = selector
			w, err := from.Watch(ctx, o)
			if err != nil {
				return nil, errors.New(err.Error()) // A reflector that recognises the cause backs off by itself.
			}
			return w, nil
		},
	}
	filled := make(chan struct{})
	store := filling{cache.NewIndexer(cache.MetaNamespaceKeyFunc, nil), sync.OnceFunc(func() { close(filled) })}
	reflector := cache.NewReflector(cache.ToListWatcherWithWatchListSemantics(source, r.Kube), kind, store, 0)
	go func() {
		for rest := time.Duration(0); timers.Sleep(ctx, rest) == nil; rest = watchAgain {
			if err := reflector.ListAndWatchWithContext(ctx); err != nil && ctx.Err() == nil {
				slog.Warn("cannot follow the API server", "error", err)
			}
		}
	}()
	select {
	case <-filled:
	case <-ctx.Done():
	}
	return store.Indexer
}

package spec

import (
	"fmt"
	"regexp"
	"strings"
)

// DefaultTenant is what users call the tenant that this package writes as "".
const DefaultTenant = "default"

var tenantPattern = regexp.MustCompile(`^[a-z0-9][a-z0-9-]{0,31}$`)

// ValidateTenant checks the name of a tenant.
func ValidateTenant(tenant string) error {
	if !tenantPattern.MatchString(tenant) {
		return fmt.Errorf("invalid tenant %.80q: use 1 to 32 lower-case letters, digits or '-', starting with a letter or digit", tenant)
	}
	return nil
}

// Qualify returns the name under which the cluster knows a tenant's actor: TENANT/NAME,
// or NAME alone in the default tenant. An actor's tenant is recorded nowhere else.
func Qualify(tenant, name string) string {
	if tenant == "" {
		return name
	}
	return tenant + "/" + name
}

// Tenant returns the tenant in a qualified name.
func Tenant(name string) string {
	if tenant, _, ok := strings.Cut(name, "/"); ok {
		return tenant
	}
	return ""
}

// Bare returns a qualified name as its tenant knows it.
func Bare(name string) string { return name[strings.IndexByte(name, '/')+1:] }

// ValidateQualified checks the name of an actor of any tenant.
func ValidateQualified(name string) error {
	if ValidateTenant(Tenant(name)) == nil {
		name = Bare(name)
	}
	return ValidateName(name)
}

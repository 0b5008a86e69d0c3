package secret

import (
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/index"
)

const value = "sk-never-shown"

func rules(t *testing.T, texts ...string) []spec.Injection {
	t.Helper()
	parsed, err := spec.ParseInjections(texts)
	if err != nil {
		t.Fatal(err)
	}
	return parsed
}

func mustSet(t *testing.T, v *vault, req *v1.SetSecretRequest) {
	t.Helper()
	if err := v.set(req, time.Now()); err != nil {
		t.Fatal(err)
	}
}

func TestASecretGoesOnlyToItsHosts(t *testing.T) {
	v := &vault{}
	mustSet(t, v, &v1.SetSecretRequest{Secret: "Key", Value: value, Hosts: []string{"API.example.", "*.b.example"}})
	for host, allowed := range map[string]bool{
		"api.example": true, "a.b.example": true, "*.b.example": true, "*.a.b.example": true,
		"b.example": false, "*.example": false, "*.api.example": false, "xapi.example": false, "ab.example": false,
	} {
		rule := rules(t, host+"=A: x ${key}")
		_, err := v.admit("acme", rule)
		if got := v.headers(rule)[0].Value; (err == nil) != allowed || got != map[bool]string{true: "x " + value}[allowed] {
			t.Errorf("%s gets %q: %v", host, got, err)
		}
	}
	mustSet(t, v, &v1.SetSecretRequest{Secret: "key", Value: "${key}", Hosts: []string{"new.example"}})
	mustSet(t, v, &v1.SetSecretRequest{Secret: v.Secrets[0].ID, Value: "$1 ${key}"})
	got := v.headers(rules(t, "api.example=A: ${key}", "new.example=A: ${key}"))
	if got[0].Refusal == "" || got[0].Value != "" || got[1].Value != "$1 ${key}" || len(v.Secrets) != 1 || v.Secrets[0].Version != 3 {
		t.Errorf("with other hosts the rules give %v", got)
	}
}

func TestOnlyTheFirstRulesBindASecret(t *testing.T) {
	v := &vault{}
	mustSet(t, v, &v1.SetSecretRequest{Secret: "key", Value: value, FirstRuleBinds: true})
	if got := v.headers(rules(t, "a.example=A: ${key}")); got[0].Value != "" {
		t.Error("a rule from before the secret gets its value")
	}
	changed, err := v.admit("acme", rules(t, "a.example=A: ${key}", "b.example=A: ${key}", "a.example=B: ${key}"))
	if !changed || err != nil || !slices.Equal(v.Secrets[0].Hosts, []string{"a.example", "b.example"}) {
		t.Fatalf("it is bound to %q: %v", v.Secrets[0].Hosts, err)
	}
	mustSet(t, v, &v1.SetSecretRequest{Secret: "key", Value: value, FirstRuleBinds: true})
	if _, err := v.admit("acme", rules(t, "c.example=A: ${key}")); err == nil {
		t.Error("a later rule has given it another host")
	}
	if changed, err := v.admit("acme", rules(t, "b.example=A: ${key}")); changed || err != nil {
		t.Errorf("a later rule changes the vault: %v", err)
	}
}

func TestBadInputIsRefusedWithoutItsValue(t *testing.T) {
	v, hosts := &vault{}, []string{"api.example"}
	mustSet(t, v, &v1.SetSecretRequest{Secret: "taken", Value: value, Hosts: hosts})
	for i, req := range []*v1.SetSecretRequest{
		{Secret: "a", Value: value}, {Secret: "a", Hosts: hosts}, {Secret: "a", Value: value + "\r\nHost: b", Hosts: hosts},
		{Secret: "a", Value: strings.Repeat(value, spec.MaxSecret), Hosts: hosts}, {Secret: "a=" + value, Value: value, Hosts: hosts},
		{Secret: "SEC_a", Value: value, Hosts: hosts}, {Secret: "a", Value: value, Hosts: []string{"*"}}, {Secret: "a", Value: value, Hosts: []string{"192.0.2.1"}},
		{Secret: "a", Value: value, Hosts: hosts, Exists: new(true)}, {Secret: "taken", Value: value, Exists: new(false)},
	} {
		if err := v.set(req, time.Now()); err == nil || strings.Contains(err.Error(), value) || len(v.Secrets) != 1 || v.Secrets[0].Version != 1 {
			t.Errorf("request %d gives %v", i, err)
		}
	}
	for _, rule := range []string{
		value, "a.example=" + value, "a.example=A:", "a.example:443=A: " + value, "https://a.example=A: " + value, "a.example=host: " + value,
		"a.example=A B: " + value, "a.example=A: " + value + "\nB: c", "a.example=A: ${" + value, "a.example=A: ${a.b}" + value, "*=A: " + value,
		"a.example=A: " + strings.Repeat(value, spec.MaxInjectionBytes), "B.example=b: " + value,
	} {
		if _, err := spec.ParseInjections([]string{"b.example=B: b", rule}); err == nil || strings.Contains(err.Error(), value) {
			t.Errorf("%.60q gives %v", rule, err)
		}
	}
	mustSet(t, v, &v1.SetSecretRequest{Secret: "long", Value: strings.Repeat("x", spec.MaxSecret), Hosts: hosts})
	if _, err := v.admit("acme", rules(t, "api.example=A: "+strings.Repeat("${long}", 2000))); connect.CodeOf(err) != connect.CodeFailedPrecondition {
		t.Errorf("a rule of 16 MB gives %v", err)
	}
}

func TestAWatcherMissesNoChange(t *testing.T) {
	l := newChangeLog()
	watch := func(last *v1.WatchGrantsResponse) *v1.WatchGrantsResponse {
		res, _ := l.since(&v1.WatchGrantsRequest{Series: last.GetSeries(), Count: last.GetCount()})
		return res
	}
	first := watch(nil)
	l.add(change{tenant: ""})
	l.add(change{actor: "a"})
	second := watch(first)
	if !first.Gap || second.Gap || !slices.Equal(second.Tenants, []string{""}) || !slices.Equal(second.ActorIds, []string{"a"}) {
		t.Errorf("the first answers are %v and %v", first, second)
	}
	for range keptChanges {
		l.add(change{actor: "b"})
	}
	last := watch(second)
	if l.restart(); last.Gap || len(last.ActorIds) != keptChanges || !watch(first).Gap || !watch(last).Gap {
		t.Error("a gap is not told apart from a long list")
	}
}

// Its leader has died before it noted that in the index, and had a clock that was behind.
func TestASecretThatIsNewerThanTheIndexStands(t *testing.T) {
	v := &vault{}
	if err := v.set(&v1.SetSecretRequest{Secret: "a", Value: value, FirstRuleBinds: true}, time.Now().Add(time.Hour)); err != nil {
		t.Fatal(err)
	}
	standing := v.standing(index.Secrets{})
	for _, name := range []string{"a", "b"} {
		if err := v.set(&v1.SetSecretRequest{Secret: name, Value: value, FirstRuleBinds: true}, timeAfter(standing)); err != nil {
			t.Fatal(err)
		}
	}
	if dropped := v.dropRevived(standing); len(dropped) > 0 {
		t.Errorf("%q are dropped", dropped)
	}
}

// changed returns what a call makes of a vault, which stays as it is.
func changed(t *testing.T, was vault, standing index.Secrets, f func(*vault) error) vault {
	t.Helper()
	now := vault{Secrets: slices.Clone(was.Secrets), Gone: slices.Clone(was.Gone)}
	if err := f(&now); err != nil {
		t.Fatal(err)
	}
	now.noteGone(was.editions(), standing)
	return now
}

func setting(name string, standing index.Secrets) func(*vault) error {
	return func(v *vault) error {
		return v.set(&v1.SetSecretRequest{Secret: name, Value: value, FirstRuleBinds: true}, timeAfter(standing))
	}
}

func TestALaterBackupKeepsTheSecretsThatAnEarlierOneLacked(t *testing.T) {
	var standing index.Secrets
	monday := changed(t, vault{}, standing, setting("early", standing))
	standing = monday.standing(standing)
	tuesday := changed(t, monday, standing, setting("late", standing))
	standing = tuesday.standing(standing)
	for _, putBack := range []vault{monday, {}} {
		standing = putBack.standing(standing)
	}
	if dropped := tuesday.dropRevived(standing); len(dropped) > 0 {
		t.Errorf("%q are dropped", dropped)
	}
}

// The index has not heard of the secret, as after an upgrade. And the leader that removes it dies before it can note that.
func TestARemovalCountsWhateverTheIndexHadMissed(t *testing.T) {
	var standing index.Secrets
	backup := changed(t, vault{}, standing, setting("leaked", standing))
	now := changed(t, backup, standing, func(v *vault) error { return v.remove("leaked") })
	now = changed(t, now, standing, setting("other", standing))
	standing = now.standing(standing)
	if dropped := backup.dropRevived(standing); !slices.Equal(dropped, []string{"leaked"}) {
		t.Errorf("%q are dropped", dropped)
	}
	if now = changed(t, now, standing, setting("third", standing)); len(now.Gone) > 0 {
		t.Errorf("the vault still lists %v", now.Gone)
	}
}

func TestARemovalAlsoCoversWhatALaterBackupHasUnderThatName(t *testing.T) {
	var standing index.Secrets
	tuesday := changed(t, vault{}, standing, setting("key", standing))
	standing = tuesday.standing(standing)
	now := changed(t, vault{}, standing, setting("key", standing)) // Monday's backup lacks it.
	standing = now.standing(standing)
	now = changed(t, now, standing, func(v *vault) error { return v.remove("key") })
	standing = now.standing(standing)
	if dropped := tuesday.dropRevived(standing); len(dropped) != 1 {
		t.Errorf("%q are dropped", dropped)
	}
	again := changed(t, now, standing, setting("key", standing))
	standing = now.standing(again.standing(standing)) // A backup with that old removal is put back.
	if dropped := again.dropRevived(standing); len(dropped) > 0 {
		t.Errorf("what was set after the removal is dropped: %q", dropped)
	}
}

package deploy_test

import "testing"

func TestRefusedRestoreKeepsTheAdministratorsToken(t *testing.T) {
	d := startWithoutField(t)
	d.run("fenmark admin backup -o fenmark.backup; mkdir cluster/replica-0")
	profile := d.run("cat cluster/profiles/admin.json")
	d.killReplicas(0, 1, 2)
	d.expect("fenmark admin restore fenmark.backup --revoke-tokens", 2, "the directory exists")
	if d.run("cat cluster/profiles/admin.json") != profile {
		t.Error("the refused restore replaced the administrator's profile")
	}
}

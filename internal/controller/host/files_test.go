package host

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/fieldlink"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestStateFileSurvivesTornSave(t *testing.T) {
	path := GetStatePath(t.TempDir(), 3)
	loadState := func() (*stateFile, []byte) {
		file := &stateFile{path: path, diskSlots: make(chan struct{}, 1), gate: new(effectGate)}
		state, err := file.Load()
		check(t, err)
		return file, state
	}
	file, state := loadState()
	if state != nil {
		t.Fatalf("an absent file holds %q, expected nil", state)
	}
	previous := bytes.Repeat([]byte("0"), 1200)
	check(t, file.Save(previous))
	for _, fill := range []string{"1", "2", "3"} {
		next := bytes.Repeat([]byte(fill), 1200)
		before, err := os.ReadFile(path)
		check(t, err)
		check(t, file.Save(next))
		after, err := os.ReadFile(path)
		check(t, err)
		// The last round writes the whole file.
		for written := 0; written <= len(after); written += 512 {
			check(t, os.WriteFile(path, append(bytes.Clone(after[:written]), before[written:]...), 0o600))
			if file, state = loadState(); !bytes.Equal(state, next) && (written == len(after) || !bytes.Equal(state, previous)) {
				t.Fatalf("after %d bytes of save %s the state is %.8q, expected the previous or the next one", written, fill, state)
			}
		}
		previous = next
	}
	check(t, os.WriteFile(path, bytes.Repeat([]byte{7}, slotCount*slotBytes), 0o600))
	if file, state = loadState(); state == nil || len(state) > 0 {
		t.Fatalf("a corrupt file holds %q, expected an empty record", state)
	}
	if err := file.Save(make([]byte, slotBytes)); err == nil {
		t.Fatal("an oversized state was saved")
	}
}

func TestStopNeitherWaitsForASaveNorLetsItWrite(t *testing.T) {
	s, i := new(slot), newInstance(nil, Identity{})
	s.running.Store(i)
	file := &stateFile{path: GetStatePath(t.TempDir(), 3), diskSlots: make(chan struct{}, 1), gate: &i.gate}
	file.diskSlots <- struct{}{} // The disk is busy.
	saved := make(chan error)
	go func() { saved <- file.Save([]byte("state")) }()
	stopController(s)
	<-file.diskSlots
	check(t, <-saved)
	if state, err := file.Load(); state != nil || err != nil {
		t.Fatalf("the file holds %q with error %v, expected no write after the stop", state, err)
	}
}

func TestKeyFile(t *testing.T) {
	key := fieldlink.NewKeyring(make([]byte, 32)).ControllerKey(fieldlink.ControllerAddress(5))
	line, err := FormatKeyFile([]Identity{{Switch: 5, Key: key}})
	check(t, err)
	path := filepath.Join(t.TempDir(), "keys")

	check(t, os.WriteFile(path, []byte("\ufeff# comment\r\n\r\n"+strings.ReplaceAll(string(line), "\n", "\r\n")), 0o600))
	if identities, err := LoadKeyFile(path); err != nil || len(identities) != 1 || identities[0].Switch != 5 {
		t.Fatalf("identities are %v with error %v, expected switch 5", identities, err)
	}

	check(t, os.WriteFile(path, []byte(string(line)+string(line)+"x y\n7\n8 nothex\n"), 0o600))
	_, err = LoadKeyFile(path)
	for _, expected := range []string{"keys:2: switch index 5 is already listed", `keys:3: switch index is "x"`, "keys:4: line has 1 fields", "keys:5:"} {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
}

package cluster

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/util/input"
)

const backupFormat = "fenmark-backup/1"

// Backup is a decoded backup file: this header as one line of JSON, then the
// snapshot, then the SHA-256 of both. It holds no secret.
type Backup struct {
	Format        string    `json:"format"`
	Created       time.Time `json:"created"`
	Index         uint64    `json:"index"`
	Term          uint64    `json:"term"`
	NetworkSHA256 string    `json:"network_sha256"`
	// Committed means that a replica had proved the snapshot current. That of a stopped replica may hold entries whose indexes the cluster gave to others.
	Committed bool `json:"committed,omitempty"`
	// Manifest identifies the replica's manifest. Earlier releases omit it.
	Manifest *Lineage `json:"manifest,omitempty"`
	// Skips are those of the log. Earlier releases have them only in a backup for a takeover.
	Skips []replication.Skip `json:"skips,omitempty"`
	Data  []byte             `json:"-"`
}

// GetSnapshot returns the state and its position.
func (b *Backup) GetSnapshot() replication.Snapshot {
	return replication.Snapshot{Index: b.Index, Term: b.Term, Data: b.Data}
}

// GetCommittedIndex returns the index up to which the backup is known to equal the cluster's log.
func (b *Backup) GetCommittedIndex() uint64 {
	if b.Committed {
		return b.Index
	}
	return 0
}

func hashNetwork(model *grid.Model) string {
	return fmt.Sprintf("%x", sha256.Sum256(model.Network().Marshal()))
}

// EncodeBackup returns the contents of a backup file.
func EncodeBackup(
	snapshot replication.Snapshot, replica *Replica, created time.Time, isCommitted bool, skips ...replication.Skip,
) []byte {
	skips = replica.Manifest().Takeover.completeSkips(skips, snapshot.Index)
	header, _ := json.Marshal(Backup{ // every field is encodable
		Format: backupFormat, Created: created.UTC(), Index: snapshot.Index, Term: snapshot.Term, NetworkSHA256: hashNetwork(replica.Model),
		Manifest: replica.Manifest().getLineage(), Committed: isCommitted, Skips: skips,
	})
	data := append(append(header, '\n'), snapshot.Data...)
	checksum := sha256.Sum256(data)
	return append(data, checksum[:]...)
}

// ParseBackup decodes and verifies a backup file. name labels errors.
func ParseBackup(name string, data []byte) (*Backup, error) {
	header, body, _ := bytes.Cut(data, []byte("\n"))
	backup := new(Backup)
	if err := json.Unmarshal(header, backup); err != nil {
		return nil, input.Errorf(name, "the first line is not a backup header: %v", err)
	}
	if backup.Format != backupFormat {
		return nil, input.Errorf(name, "format is %q, expected %q", backup.Format, backupFormat)
	}
	end := len(data) - sha256.Size
	if len(body) < sha256.Size || sha256.Sum256(data[:end]) != [sha256.Size]byte(data[end:]) {
		return nil, input.Errorf(name, "the checksum does not match: the backup is truncated or damaged")
	}
	backup.Data = body[:len(body)-sha256.Size]
	return backup, nil
}

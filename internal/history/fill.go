package history

import (
	"encoding/json"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
)

const (
	// fillFormat is the version of the messages between replicas.
	fillFormat   = "fenmark-history/1"
	fillInterval = time.Second
	// fillEventLimit keeps a reply near 200 KB, so that it barely delays Raft's messages.
	fillEventLimit = 1000
	inboxCapacity  = 64
)

type peerMessage struct {
	from int
	data []byte
}

// fillMessage asks for the events of Range or, with IsReply, carries them.
type fillMessage struct {
	Format string `json:"format"`
	encodedBatch
	IsReply bool `json:"is_reply"`
	// SkipTerm is the term after the last skip of the requester's log. A replica that has applied no entry of that term may hold events of lost entries.
	SkipTerm uint64 `json:"skip_term"`
}

// getTerms returns the term after the last skip of the log, and that of the last applied entry.
func (r *Recorder) getTerms() (skipTerm, appliedTerm uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if skips := r.progress.Skips; len(skips) > 0 {
		skipTerm = skips[len(skips)-1].NextTerm
	}
	return skipTerm, r.progress.AppliedTerm
}

func (f *filler) newRequest(gap *fenmarkv1.HistoryGap) fillMessage {
	skipTerm, _ := f.getTerms()
	return fillMessage{SkipTerm: skipTerm, encodedBatch: encodedBatch{Range: Range{After: gap.FirstVersion - 1, Through: gap.LastVersion}}}
}

// HandlePeerMessage takes a message that another replica's Recorder sent. It does not block.
func (r *Recorder) HandlePeerMessage(from int, data []byte) {
	select {
	case r.inbox <- peerMessage{from, data}:
	default:
		r.Counters.Add("history_messages_dropped_queue_full", 1)
	}
}

// filler copies the events of this replica's gaps from its peers, and serves theirs.
type filler struct {
	*Recorder
	send  func(to int, data []byte)
	round int
}

// requestGaps asks the next peer for every gap. A peer that lacks a gap too does not reply.
func (f *filler) requestGaps() {
	peers := f.ListPeers()
	if len(peers) == 0 {
		return
	}
	f.round++
	peer := peers[f.round%len(peers)]
	for _, gap := range f.ListRetainedGaps() {
		f.sendMessage(peer, f.newRequest(gap))
	}
}

func (f *filler) sendMessage(to int, message fillMessage) {
	message.Format = fillFormat
	data, _ := json.Marshal(message) // It has no type that can fail.
	f.send(to, data)
}

func (f *filler) handleMessage(received peerMessage) {
	var message fillMessage
	err := json.Unmarshal(received.data, &message)
	switch {
	case err != nil:
	case message.Format != fillFormat:
		err = checkFormat(message.Format, fillFormat)
	case message.IsReply:
		err = f.storeReply(received.from, message)
	default:
		err = f.answerRequest(received.from, message)
	}
	if err != nil {
		f.Counters.Add("history_fill_failed", 1)
		f.Logger.Warn("history exchange failed", "peer", received.from, "error", err)
	}
}

func (f *filler) answerRequest(from int, request fillMessage) error {
	if _, appliedTerm := f.getTerms(); appliedTerm < request.SkipTerm {
		return nil
	}
	batch, ok, err := f.ReadBatch(request.After, request.Through, fillEventLimit)
	if !ok {
		return err
	}
	encoded, err := encodeBatch(batch)
	if err == nil {
		f.sendMessage(from, fillMessage{encodedBatch: encoded, IsReply: true, SkipTerm: request.SkipTerm})
	}
	return err
}

func (f *filler) storeReply(from int, reply fillMessage) error {
	if skipTerm, _ := f.getTerms(); reply.SkipTerm != skipTerm {
		return nil
	}
	if covered, ok := f.Store.getCoverage().findRange(reply.After); ok && covered.After <= reply.After && covered.Through >= reply.Through {
		return nil // A duplicate, which must not start a second chain of requests.
	}
	batch, err := decodeBatch(reply.encodedBatch)
	if err != nil {
		return err
	}
	if err := f.Store.appendBatches(batch); err != nil {
		return err
	}
	f.RequestSync() // No restart derives these events again, and the peer may be about to lose its copy.
	f.Counters.Add("history_events_filled", int64(len(batch.Events)))
	for _, gap := range f.ListRetainedGaps() {
		if gap.FirstVersion == reply.Through+1 {
			f.sendMessage(from, f.newRequest(gap))
		}
	}
	return nil
}

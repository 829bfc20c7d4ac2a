package supervisor

import (
	"cmp"
	"slices"
	"strings"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/supervisor/advice"
	"fenmark.example/fenmark/internal/supervisor/changes"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/modelchange"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/util/input"
)

const (
	changeModelAction = "ChangeModel"
	// maxListedDifferences bounds a response, and maxListedObstacles a refusal.
	maxListedDifferences = 10_000
	maxListedObstacles   = 20
)

// ModelRequest is a ChangeModelRequest whose network has been parsed and compared.
type ModelRequest struct {
	Options        *fenmarkv1.WriteOptions
	ExpectedDigest string
	Gateways       map[string]string
	Change         *modelchange.Change
	// StrandsWitnesses is set by the leader if LosesWitnessQuorum holds while a replica takes no entries.
	StrandsWitnesses bool
}

// GetModelVersion returns the committed model.
func (s *Supervisor) GetModelVersion() modelchange.Version {
	return modelchange.Version{Model: s.Committed.Model, Record: s.Committed.ModelRecord()}
}

// ChangeModel checks a request against the leader's whole log. It returns the entry
// to log at index, or nil if there is none. The leader must propose nothing after
// that entry; applying it ends the Leader.
func (s *Supervisor) ChangeModel(now time.Duration, caller Caller, request ModelRequest, index uint64) ([]byte, *fenmarkv1.ChangeModelResponse, *fenmarkv1.Refusal) {
	draft, options, change := s.Leader.Draft(), request.Options, request.Change
	if refusal := checkOptions(options); refusal != nil {
		return nil, nil, refusal
	}
	if change.Base.Model != draft.Model {
		return nil, nil, Refuse(fenmarkv1.Refusal_CODE_STALE, "the model changed during the comparison; try again")
	}
	response := describeChange(change)
	if earlier := draft.FindReceipt(caller.Name, options.GetIdempotencyKey()); earlier != nil && !options.GetDryRun() {
		response, refusal := answerModelRepeat(earlier, caller, request)
		return nil, response, refusal
	}
	receipt := newModelReceipt(caller, request, modelOutcome{response.BaseDigest, response.DifferenceCount})
	if len(change.Differences) == 0 {
		if receipt.IdempotencyKey != "" && !options.GetDryRun() { // A repeat must not undo a later change.
			receipt.Version = draft.Version
			s.Leader.RecordReceipt(receipt)
		}
		return nil, response, nil
	}
	if expected := request.ExpectedDigest; expected != "" && !strings.EqualFold(expected, response.BaseDigest) {
		return nil, nil, refuseUnsafe(advice.Advise("Compare the network with `fenmark admin model diff`, and apply it with the new digest."),
			"the model in force has digest %s, expected %.32s; review the difference again", response.BaseDigest, expected)
	}
	outcome := change.Convert(draft, index, s.Leader)
	if request.StrandsWitnesses {
		outcome.Obstacles = append(outcome.Obstacles, "the change removes too many witness controllers, which only every replica together can replace; start the missing replicas first")
	}
	response.Notes, response.Obstacles = outcome.Notes, outcome.Obstacles
	if options.GetDryRun() {
		return nil, response, nil
	}
	if count := len(outcome.Obstacles); count > 0 {
		return nil, nil, refuseUnsafe(advice.Advise("Resolve each cause, or edit the network, and apply it again."),
			"%s", strings.Join(outcome.Obstacles[:min(count, maxListedObstacles)], "\n"))
	}
	entry := outcome.Entry
	entry.LogTimeMs = uint64(draft.LogTime(now).Milliseconds())
	receipt.Version, entry.Receipts = index, append(entry.Receipts, receipt)
	data, err := entry.MarshalVT()
	if err != nil {
		return nil, nil, refuseInvalid("%v", err)
	}
	s.proposedModel, response.Version = change.Next, index
	return data, response, nil
}

func describeChange(change *modelchange.Change) *fenmarkv1.ChangeModelResponse {
	response := &fenmarkv1.ChangeModelResponse{BaseDigest: modelchange.FormatDigest(change.Base.GetDigest()),
		DifferenceCount: uint32(len(change.Differences))}
	for _, d := range change.Differences[:min(len(change.Differences), maxListedDifferences)] {
		response.Differences = append(response.Differences, &fenmarkv1.ModelDifference{
			Change: d.Change, Element: d.Element, Id: d.ID, Field: d.Field, Before: d.Before, After: d.After,
		})
	}
	return response
}

// checkDigest refuses a log that was written for another network, whose indexes
// would name the wrong elements. A logged digest of 0 is absent.
func checkDigest(logged, own uint64) error {
	if cmp.Or(logged, own) == own {
		return nil
	}
	return input.Errorf("network.json", "the network has digest %s, but the log was written for %s; put back the file with which "+
		"the cluster was initialized, and change the model with `fenmark admin model apply`", modelchange.FormatDigest(own),
		modelchange.FormatDigest(logged))
}

// isSameModel reports whether record decodes to the same model as other, which may be nil.
func isSameModel(record, other *statepb.Model) bool {
	return other != nil && record.Digest == other.Digest && record.AddressCount == other.AddressCount && slices.Equal(record.Addresses, other.Addresses)
}

// replaceState installs a snapshot, with the model that it names.
func (s *Supervisor) replaceState(now time.Duration, index uint64, snapshot *statepb.Entry) error {
	model, initialDigest := s.config.Model, snapshot.ModelDigest
	if snapshot.Model != nil {
		initialDigest = snapshot.Model.InitialDigest
	}
	err := checkDigest(initialDigest, model.GetDigest())
	switch {
	case err != nil || snapshot.Model == nil:
	case isSameModel(snapshot.Model, s.Committed.ModelRecord()):
		model = s.Committed.Model
	case isSameModel(snapshot.Model, s.proposedModel.Record):
		model = s.proposedModel.Model
	default:
		model, err = modelchange.DecodeModel(snapshot.Model)
	}
	if err != nil {
		return err
	}
	if model != s.Committed.Model {
		s.tools, s.Links = term.NewTools(model, s.config.Workers), s.Links.Convert(model)
		s.Counters["model_changed"]++
		s.config.Logger.Info("model changed", "index", index, "digest", modelchange.FormatDigest(snapshot.ModelDigest))
	}
	restored := state.Restore(model, now, index, snapshot)
	s.Committed, s.Leader, s.proposedModel = restored, nil, modelchange.Version{}
	s.tracker = changes.NewTracker(restored)
	return nil
}

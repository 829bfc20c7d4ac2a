package advice

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/util/wording"
)

// maxQuotedRunes bounds a tag's reason within a sentence.
const maxQuotedRunes = 80

// NameTag returns, for instance, `tag 7 of bob ("crew 3")`. Control characters in the reason are escaped.
func NameTag(tag *statepb.Tag) string {
	name, reason := fmt.Sprintf("tag %d of %s", tag.Id, tag.Holder), []rune(strings.TrimSpace(tag.Reason))
	if len(reason) == 0 {
		return name
	}
	if len(reason) > maxQuotedRunes {
		reason = append(reason[:maxQuotedRunes], '…')
	}
	return name + " (" + strconv.QuoteToGraphic(string(reason)) + ")"
}

// HasConfirmedTag reports whether a do-not-energize tag on segment is confirmed.
func (a *Advisor) HasConfirmedTag(segment grid.SegmentIndex) bool {
	return slices.ContainsFunc(a.current.ListSegmentTags(segment), func(tag *statepb.Tag) bool {
		return tag.Confirmed && !tag.LiveLine
	})
}

// NameTaggedElement returns "segment ID" or "switch ID".
func NameTaggedElement(model *grid.Model, tag *statepb.Tag) string {
	if tag.Bus != grid.None {
		return "segment " + model.SegmentID(model.Buses[tag.Bus].Segment)
	}
	return "switch " + model.Switches[tag.Switch].ID
}

func nameTags(tags []*statepb.Tag) string {
	names := make([]string, len(tags))
	for i, tag := range tags[:min(len(tags), wording.MaxListedNames)] {
		names[i] = NameTag(tag)
	}
	return wording.JoinNames(names)
}

func adviseRelease(tag *statepb.Tag) *fenmarkv1.NextAction {
	return &fenmarkv1.NextAction{
		Kind: fenmarkv1.NextAction_KIND_RELEASE_TAG, Id: tag.Id, Holder: tag.Holder,
		Text: fmt.Sprintf("Once the crew is clear, have %s release tag %d.", tag.Holder, tag.Id),
	}
}

// PredictAttestation returns the effects of a tag whose holder attests that the fuses with ids are open.
func PredictAttestation(ids []string) Effects {
	return buildWarning("Records %s as open on your word. "+
		"Automation may energize the zone on the supply side, so test for dead before work.",
		wording.JoinNames(ids))
}

// PredictIgnoredAttestation returns the effects of an attestation of the switch id that may precede its closed mark.
func PredictIgnoredAttestation(id string) Effects {
	return buildWarning("Ignores your attestation of %s, which was marked CLOSED recently. "+
		"If it is open now, mark it open, and place the tag again.", id)
}

// SelectAttestationEffects returns those of effects that say what became of the attestation of the switches with ids.
func SelectAttestationEffects(effects Effects, ids []string) (selected Effects) {
	keep := func(expected Effects) (isPresent bool) {
		isPresent = slices.ContainsFunc(effects,
			func(effect *fenmarkv1.Effect) bool { return effect.Text == expected[0].Text })
		if isPresent {
			selected = append(selected, expected...)
		}
		return isPresent
	}
	keep(PredictAttestation(slices.DeleteFunc(slices.Clone(ids), func(id string) bool {
		return keep(PredictIgnoredAttestation(id))
	})))
	return selected
}

// PredictLiveLineTag returns the effects of a live-line tag on segment.
func (a *Advisor) PredictLiveLineTag(segment grid.SegmentIndex) Effects {
	if a.current.IsDead(segment) {
		return buildWarning("Segment %s has LOST SUPPLY, and the tag stops automation from restoring it. "+
			"Treat it as LIVE, since the tag does not stop an operator's close.", a.model.SegmentID(segment))
	}
	return buildWarning("Segment %s stays LIVE. Wait until the tag is confirmed, with reclosing blocked.",
		a.model.SegmentID(segment))
}

// warnOfLiveLineTags returns a warning for each segment with only live-line tags that a supply of segments may reach.
func (a *Advisor) warnOfLiveLineTags(segments []grid.SegmentIndex) (effects Effects) {
	reached := slices.Clone(segments)
	isDead := func(_ grid.SwitchIndex, far grid.SegmentIndex) bool { return a.current.IsDead(far) }
	for _, tag := range a.current.ListReachedTags(a.walker, segments, isDead) {
		reached = append(reached, a.model.Buses[tag.Bus].Segment)
	}
	for _, segment := range slices.Compact(reached) {
		if tags := a.current.ListSegmentTags(segment); len(tags) > 0 && a.current.HasOnlyLiveLineTags(segment) {
			effects = append(effects, buildWarning(
				"DANGER: it energizes segment %s under live-line %s. First have the holder confirm that the crew is clear.",
				a.model.SegmentID(segment),
				nameTags(tags),
			)...)
		}
	}
	return effects
}

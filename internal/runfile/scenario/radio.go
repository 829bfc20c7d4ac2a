package scenario

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

// Delay is a log-normal distribution, in milliseconds.
type Delay struct {
	Median float64 `json:"median"`
	P99    float64 `json:"p99"`
}

// Radio describes the field network.
type Radio struct {
	UplinkMS  Delay   `json:"uplink_ms"`
	PeerMS    Delay   `json:"peer_ms"`
	Loss      float64 `json:"loss"`
	Duplicate float64 `json:"duplicate"`
	// CoherenceMS is how long one draw of a link's delay and loss holds. With 0, each datagram draws its own.
	CoherenceMS    float64 `json:"coherence_ms"`
	CollectorKbitS float64 `json:"collector_kbit_s"`
	// Substations is indexed by substation id. ResolveSubstation applies it.
	Substations map[string]RadioOverride `json:"substations,omitempty"`
}

// DelayOverride replaces the fields of a Delay that are not nil.
type DelayOverride struct {
	Median *float64 `json:"median,omitzero"`
	P99    *float64 `json:"p99,omitzero"`
}

// RadioOverride replaces, for one substation's controllers, the fields of Radio that are not nil.
type RadioOverride struct {
	UplinkMS       DelayOverride `json:"uplink_ms,omitzero"`
	PeerMS         DelayOverride `json:"peer_ms,omitzero"`
	Loss           *float64      `json:"loss,omitzero"`
	Duplicate      *float64      `json:"duplicate,omitzero"`
	CoherenceMS    *float64      `json:"coherence_ms,omitzero"`
	CollectorKbitS *float64      `json:"collector_kbit_s,omitzero"`
	// Peers, if false, removes the controllers' peer links.
	Peers *bool `json:"peers,omitzero"`
	// CommandLifetimeS, unless 0, replaces Switching.CommandLifetimeS.
	CommandLifetimeS float64 `json:"command_lifetime_s,omitzero" input:"positive"`
}

func applyDefault[T any](value *T, defaultValue T) T { return *cmp.Or(value, &defaultValue) }

func (o DelayOverride) applyTo(delay Delay) Delay {
	return Delay{Median: applyDefault(o.Median, delay.Median), P99: applyDefault(o.P99, delay.P99)}
}

// ResolveSubstation returns the radio of the controllers of the substation with that id. Its Substations is nil.
func (r *Radio) ResolveSubstation(id string) Radio {
	o := r.Substations[id]
	return Radio{
		UplinkMS: o.UplinkMS.applyTo(r.UplinkMS), PeerMS: o.PeerMS.applyTo(r.PeerMS),
		Loss: applyDefault(o.Loss, r.Loss), Duplicate: applyDefault(o.Duplicate, r.Duplicate),
		CoherenceMS:    applyDefault(o.CoherenceMS, r.CoherenceMS),
		CollectorKbitS: applyDefault(o.CollectorKbitS, r.CollectorKbitS),
	}
}

// HasPeers reports whether the controllers of the substation with that id have peer links.
func (r *Radio) HasPeers(id string) bool { return applyDefault(r.Substations[id].Peers, true) }

// ListCommandLifetimes returns the `command_lifetime_s` of `switching`, or 0, and those that substations set, by id.
func (s *Scenario) ListCommandLifetimes() (defaultS float64, bySubstationS map[string]float64) {
	bySubstationS = map[string]float64{}
	for id, override := range s.Radio.Substations {
		if override.CommandLifetimeS != 0 {
			bySubstationS[id] = override.CommandLifetimeS
		}
	}
	return s.Switching.CommandLifetimeS, bySubstationS
}

// GetCommandLifetime returns the `command_lifetime_s` of the controllers of the substation with that id.
func (s *Scenario) GetCommandLifetime(id string) time.Duration {
	override := s.Radio.Substations[id]
	return Seconds(cmp.Or(override.CommandLifetimeS, s.Switching.CommandLifetimeS, DefaultCommandLifetimeS))
}

func (v validator) checkRadio(radio *Radio) {
	problemCount := len(v.problems.Problems)
	v.checkRadioFields("radio", *radio)
	isValid := problemCount == len(v.problems.Problems)
	for _, id := range slices.Sorted(maps.Keys(radio.Substations)) {
		if v.model != nil {
			checkReference(v, v.model.SubstationByID, "radio.substations: substation", id)
		}
		path := fmt.Sprintf("radio.substations.%.80q", id)
		v.checkCommandLifetime(path, radio.Substations[id].CommandLifetimeS)
		if isValid { // otherwise each substation would repeat the problem that it inherits
			v.checkRadioFields(path, radio.ResolveSubstation(id))
		}
	}
}

func (v validator) checkRadioFields(path string, radio Radio) {
	v.checkDelay(path+".uplink_ms", radio.UplinkMS)
	v.checkDelay(path+".peer_ms", radio.PeerMS)
	v.checkRange(path+".loss", radio.Loss, 0, 1)
	v.checkRange(path+".duplicate", radio.Duplicate, 0, 1)
	v.checkRange(path+".coherence_ms", radio.CoherenceMS, 0, maxMilliseconds)
	v.checkRange(path+".collector_kbit_s", radio.CollectorKbitS, 1, 1e9)
}

func (v validator) checkDelay(field string, delay Delay) {
	v.checkRange(field+".median", delay.Median, 0, maxMilliseconds)
	v.checkRange(field+".p99", delay.P99, 0, maxMilliseconds)
	if delay.P99 < delay.Median {
		v.reportProblem("%s.p99 is %g, expected at least the median, %g", field, delay.P99, delay.Median)
	}
}

func (v validator) checkCommandLifetime(path string, seconds float64) {
	if seconds != 0 {
		v.checkRange(path+".command_lifetime_s", seconds, DefaultCommandLifetimeS, MaxCommandLifetimeS)
	}
}

package outstation

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/dnp3/application"
)

// selection is an accepted Select. Only the very next request can operate it.
type selection struct {
	objects  []byte
	sequence application.Sequence
	deadline time.Duration
}

// Receive takes the next bytes of the stream.
func (o *Outstation) Receive(now time.Duration, data []byte) {
	for _, encoded := range o.station.Receive(data) {
		f, err := application.ParseFragment(encoded)
		switch {
		case err != nil || !f.IsFirst || !f.IsFinal:
		case f.Function == application.Confirm:
			o.handleConfirm(now, &f)
		default:
			o.handleRequest(now, &f)
		}
	}
}

func (o *Outstation) handleRequest(now time.Duration, request *application.Fragment) {
	selected := o.selection
	o.selection, o.deferredRead = nil, nil
	if o.unconfirmed != nil && !o.unconfirmed.IsUnsolicited {
		o.unconfirmed = nil
	}
	response := application.Fragment{Function: application.Response, IsFirst: true, Sequence: request.Sequence}
	var values []application.Value
	objects, err := request.ParseObjects()
	switch function := request.Function; {
	case errors.Is(err, application.ErrUnknownObject):
		response.Indications = application.ObjectUnknown
	case err != nil:
		response.Indications = application.ParameterError
	case function == application.Read && o.unconfirmed != nil:
		o.deferredRead = request
		return
	case function == application.Read:
		values, response.Indications = o.readClasses(objects.Types)
	case function == application.Write:
		if slices.Contains(
			objects.Values,
			application.Value{Point: application.RestartPoint, Quality: application.Online},
		) {
			o.indications &^= application.DeviceRestart
		}
	case function == application.EnableUnsolicited, function == application.DisableUnsolicited:
		if slices.Contains(objects.Types, application.GetClassType(1)) {
			o.isUnsolicitedEnabled = function == application.EnableUnsolicited
		}
	case function != application.Select && function != application.Operate && function != application.DirectOperate:
		response.Indications = application.FunctionNotSupported
	case len(objects.Controls) != 1 || len(objects.Types) != 1:
		response.Indications = application.ParameterError
	default:
		// The response echoes the request, whose last byte is the control's status.
		response.Objects = slices.Clone(request.Objects)
		response.Objects[len(response.Objects)-1] = byte(o.handleControl(now, request, objects.Controls[0], selected))
	}
	o.sendValues(now, response, values, o.discardedCount)
}

// readClasses returns the requested events, and then the requested static values.
func (o *Outstation) readClasses(types []application.ObjectType) ([]application.Value, application.Indications) {
	var events, statics []application.Value
	var indications application.Indications
	for _, objectType := range types {
		switch objectType {
		case application.GetClassType(0):
			statics = o.values
		case application.GetClassType(1):
			events = o.events
		case application.GetClassType(2), application.GetClassType(3):
		default:
			indications = application.ObjectUnknown
		}
	}
	return slices.Concat(events, statics), indications
}

func (o *Outstation) handleControl(
	now time.Duration, request *application.Fragment, control application.Control, selected *selection,
) application.ControlStatus {
	switch {
	case request.Function == application.Select:
		status := o.config.HandleControl(now, control, false)
		if status == application.StatusSuccess {
			o.selection = &selection{request.Objects, request.Sequence, now + o.config.SelectTimeout}
		}
		return status
	case request.Function == application.DirectOperate:
	case selected == nil || request.Sequence != selected.sequence.Next() ||
		!bytes.Equal(request.Objects, selected.objects):
		return application.StatusNoSelect
	case now > selected.deadline:
		return application.StatusTimeout
	}
	return o.config.HandleControl(now, control, true)
}

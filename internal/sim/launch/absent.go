package launch

import (
	"context"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/api/fenmark/v1/fenmarkv1connect"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/sim/driver"
)

// countAbsentControllers returns how many controllers of the model in force the plant lacks, since a
// lasting plant keeps its first network through a change of the model. It returns 0 until a replica answers.
func (h *host) countAbsentControllers(ctx context.Context) int32 {
	if h.absentControllerCount != nil {
		return *h.absentControllerCount
	}
	if !h.lasting {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, driver.RequestTimeout)
	defer cancel()
	leader, err := h.api.getReplica(h.statuses.getLeader())
	if err != nil {
		return 0
	}
	response, err := fenmarkv1connect.NewModelServiceClient(leader, leader.URL()).GetModel(ctx, &fenmarkv1.GetModelRequest{})
	if err != nil {
		return 0
	}
	model, err := grid.Parse("the network in force", response.Network)
	if err != nil {
		return 0
	}
	var count int32
	for index, address := range response.Addresses {
		if sw := h.Model.FindSwitchAt(int(address)); model.Switches[index].Remote && (sw == grid.None || !h.Model.Switches[sw].Remote) {
			count++
		}
	}
	h.absentControllerCount = &count
	return count
}

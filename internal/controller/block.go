package controller

import (
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/switchio"
)

// advanceBlock passes a queued write of the reclose block to the switch. It waits for no move.
func (c *Controller) advanceBlock(now time.Duration) {
	request := c.actuator.queued
	switch {
	case request == nil || !request.WritesBlock:
	case now > request.Deadline:
		c.endCommand(now, fieldlink.ResultExpired)
	default:
		request.ID = c.allocateRequestID()
		c.actuator.queued, c.actuator.block = nil, request
		c.output.Requests = append(c.output.Requests, *request)
	}
}

// observeBlockOutcome ends the write of the reclose block if the latest reading answers it.
func (c *Controller) observeBlockOutcome(now time.Duration) {
	request := c.actuator.block
	if request == nil || c.sensor.BlockRequestID != request.ID || c.sensor.BlockOutcome == switchio.OutcomeNone {
		return
	}
	if c.actuator.block = nil; c.isCurrentCommand(request) {
		c.recordResult(now, resultByOutcome[c.sensor.BlockOutcome])
	}
}

// Package gateway connects radio collectors to the replicas.
//
// A gateway holds no field key and no stored state. It routes each datagram by its
// cleartext header, and learns a controller's address from what that controller sends.
// Replicas and controllers authenticate each other, so it can lose a datagram but not forge one.
package gateway

import (
	"bytes"
	"context"
	"crypto/rand"
	"log/slog"
	"net/netip"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/util/udpbatch"
)

const (
	// maxControllerCount bounds the table of learned addresses. A full table is
	// emptied, and the controllers' next heartbeats fill it again.
	maxControllerCount = 1 << 21
	logInterval        = time.Minute
	// neighbourPrefix marks a datagram that a gateway has passed to a neighbour, whose source address may be any of that gateway's.
	neighbourPrefix = "\x00\x02"
	// heartbeatGatherTime is the least time between two bundles of heartbeats. Each packet costs a replica more than the datagrams in it.
	heartbeatGatherTime = 10 * time.Millisecond
)

// counters counts datagrams since the start.
type counters struct {
	Forwarded int `json:"forwarded"`
	Malformed int `json:"dropped_malformed"`
	// NoRoute counts those for an unknown replica, or a controller that has not been heard.
	NoRoute   int `json:"dropped_no_route"`
	SendError int `json:"dropped_send_error"`
	// NoNeighbour counts those of NoRoute that were for a peer, while no neighbour is configured.
	NoNeighbour int `json:"dropped_no_neighbour"`
	// ReceiveErrors counts failed reads.
	ReceiveErrors int `json:"receive_errors"`
}

type router struct {
	replicas, neighbours []*Name
	controllers          map[fieldlink.Address]controllerSources
	// now is the time from the start to the present batch of packets.
	now    time.Duration
	sender *udpbatch.Sender
	// heartbeats holds those that wait until heartbeatsDueAt.
	heartbeats      *udpbatch.Sender
	heartbeatsDueAt time.Time
	counters        counters
	tokenKey        tokenKey
}

// Run forwards datagrams until ctx ends. replicas holds each replica's field address, by index,
// and neighbours the gateways whose controllers are peers of this one's.
func Run(ctx context.Context, socket udpbatch.Socket, replicas, neighbours []*Name, logger *slog.Logger) {
	r := &router{
		replicas: replicas, neighbours: neighbours, controllers: map[fieldlink.Address]controllerSources{},
		sender: udpbatch.NewSender(socket), heartbeats: udpbatch.NewSender(socket),
	}
	rand.Read(r.tokenKey[:])
	for _, name := range slices.Concat(replicas, neighbours) {
		name.StartLookups(ctx, logger)
	}
	startedAt, loggedAt := time.Now(), time.Now()
	logCounters := func() {
		loggedAt = time.Now()
		logger.Info("traffic", "controllers", len(r.controllers), "datagrams", r.counters)
	}
	defer logCounters()
	socket.ReceivePackets(ctx, func() int { return len(r.controllers) }, func(packets []udpbatch.Packet) {
		r.now = time.Since(startedAt)
		r.forwardPackets(packets)
		if time.Since(loggedAt) > logInterval {
			logCounters()
		}
	}, func(error) { r.counters.ReceiveErrors++ })
}

func (r *router) forwardPackets(packets []udpbatch.Packet) {
	for _, packet := range packets {
		for datagram := range udpbatch.SplitPacket(packet.Data) {
			r.routeDatagram(packet.Source, datagram)
		}
	}
	r.flushSender(r.sender)
	if now := time.Now(); !now.Before(r.heartbeatsDueAt) {
		r.heartbeatsDueAt = now.Add(heartbeatGatherTime)
		r.flushSender(r.heartbeats)
	}
}

func (r *router) flushSender(sender *udpbatch.Sender) {
	sentCount, droppedCount := sender.Flush()
	r.counters.Forwarded += sentCount
	r.counters.SendError += droppedCount
}

func (r *router) routeDatagram(source netip.AddrPort, datagram []byte) {
	if answer, _, isAnswer := SplitSourceQuery(datagram); isAnswer {
		r.handleSourceAnswer(answer)
		return
	}
	datagram, isFromNeighbour := bytes.CutPrefix(datagram, []byte(neighbourPrefix))
	from, to, ok := fieldlink.ParseHeader(datagram)
	if !ok || from.IsReplica() && to.IsReplica() {
		r.counters.Malformed++
		return
	}
	isPeerDatagram, isContending := !from.IsReplica() && !to.IsReplica(), false
	if !from.IsReplica() && !isFromNeighbour {
		if len(r.controllers) >= maxControllerCount {
			clear(r.controllers)
		}
		sources := r.controllers[from]
		sources.observeSource(r.now, source)
		r.controllers[from], isContending = sources, source != sources.established.address
	}
	if to.IsReplica() && to.Index() < len(r.replicas) && r.replicas[to.Index()].GetAddress().IsValid() {
		sender := r.sender
		if fieldlink.IsHeartbeat(datagram) {
			sender = r.heartbeats
		}
		sender.AddToBundle(r.replicas[to.Index()].GetAddress(), datagram)
		if isContending {
			sender.AddToBundle(r.replicas[to.Index()].GetAddress(), r.tokenKey.buildQuery(from, source, datagram))
		}
		return
	}
	sources, isKnown := r.controllers[to]
	r.sendIfValid(sources.established.address, datagram)
	r.sendIfValid(sources.newest.address, datagram)
	switch mayBeElsewhere := isPeerDatagram && !isFromNeighbour && (!isKnown || sources.isSilent(r.now)); {
	case mayBeElsewhere && len(r.neighbours) > 0:
		marked := append([]byte(neighbourPrefix), datagram...)
		for _, neighbour := range r.neighbours {
			r.sendIfValid(neighbour.GetAddress(), marked)
		}
	case !isKnown:
		if r.counters.NoRoute++; mayBeElsewhere {
			r.counters.NoNeighbour++
		}
	}
}

func (r *router) handleSourceAnswer(answer []byte) {
	controller, source, isValid := r.tokenKey.parseAnswer(answer)
	if sources, isKnown := r.controllers[controller]; !isValid {
		r.counters.Malformed++
	} else if isKnown {
		sources.confirmSource(r.now, source)
		r.controllers[controller] = sources
	}
}

func (r *router) sendIfValid(address netip.AddrPort, datagram []byte) {
	if address.IsValid() {
		r.sender.AddDatagram(address, datagram)
	}
}

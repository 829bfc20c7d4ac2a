package soak

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/launch"
)

// AdminLogFileName holds the administrator's commands and their output.
const AdminLogFileName = "admin.log"

// administrator changes the group with the documented commands, from a copy of the cluster directory.
type administrator struct {
	session *launch.Session
	calls   *connection
	program string
	// directory is that copy. The running cluster's directory also holds those of its replicas.
	directory    string
	replicaCount int
	log          *os.File
}

// runGroupTasks returns an error if a task does not end in the time that its episode leaves for it.
func runGroupTasks(
	ctx context.Context, s *scenario.Scenario, session *launch.Session, calls *connection,
	binaryDirectory, outputDirectory string,
) (err error) {
	a := &administrator{
		session: session, calls: calls, program: filepath.Join(binaryDirectory, "fenmark"), replicaCount: s.Replicas,
		directory: filepath.Join(session.Cluster.Path, "administrator"),
	}
	if a.log, err = os.Create(filepath.Join(outputDirectory, AdminLogFileName)); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, a.log.Close()) }()
	if err := a.copyClusterDirectory(); err != nil {
		return err
	}
	for _, task := range listGroupTasks(s) {
		if err := a.runTask(ctx, task); err != nil && ctx.Err() == nil {
			return fmt.Errorf("the change of the group at %.1f s: %w; see %s", task.startS, err, a.log.Name())
		}
	}
	return nil
}

func (a *administrator) copyClusterDirectory() error {
	source := a.session.Cluster.Path
	if err := os.CopyFS(
		filepath.Join(a.directory, "profiles"),
		os.DirFS(filepath.Join(source, "profiles")),
	); err != nil {
		return err
	}
	var err error
	for _, name := range []string{"authority.pem", "ca.crt", "manifest.json", "network.json", "config.json"} {
		err = errors.Join(err, copyFile(filepath.Join(a.directory, name), filepath.Join(source, name)))
	}
	return err
}

func (a *administrator) runTask(ctx context.Context, task groupTask) error {
	var all, kept []string
	for index := range a.replicaCount {
		if all = append(all, strconv.Itoa(index)); !slices.Contains(task.removed, index) {
			kept = append(kept, strconv.Itoa(index))
		}
	}
	a.sleepUntil(ctx, task.startS)
	if err := a.removeReplicas(ctx, task, kept); err != nil {
		return err
	}
	for _, index := range task.removed {
		if err := a.runCommand(ctx, task.restartS, "add-replica", strconv.Itoa(index)); err != nil {
			return err
		}
		if err := a.installLearner(index); err != nil {
			return err
		}
	}
	a.sleepUntil(ctx, task.restartS)
	if err := a.runCommand(ctx, task.restartS+promotionS, "set-group", all...); err != nil || !task.isTakeover {
		return err
	}
	resume := Setting{Scope{IsClosing: true}, valueAutomatic}.buildRequest()
	resume.Key = fmt.Sprint("resume/", task.startS)
	a.calls.callUntilAnswered(ctx, resume)
	return nil
}

// removeReplicas records a takeover in the history, as the stop of closing that it is.
func (a *administrator) removeReplicas(ctx context.Context, task groupTask, kept []string) error {
	if !task.isTakeover {
		return a.runCommand(ctx, task.restartS, "set-group", kept...)
	}
	call := &Call{
		Caller: a.calls.caller, Sent: a.session.GetTime(), Outcome: Accepted, IsTakeover: true,
		Request: Setting{Scope{IsClosing: true}, valueStopped}.buildRequest(),
	}
	if err := a.runCommand(ctx, task.restartS, "takeover"); err != nil {
		return err
	}
	directory, err := cluster.Open(a.directory)
	if err != nil {
		return err
	}
	call.Key, call.Version = fmt.Sprint("takeover/", task.startS), directory.Manifest.Takeover.Index
	call.Returned = a.session.GetTime()
	a.calls.history.writeLine(call)
	return a.runCommand(ctx, task.restartS, "finish-takeover")
}

// installLearner turns the directory of a stopped replica into the new one. It keeps the launcher's config.json, and
// the copy that a later old disk restores.
func (a *administrator) installLearner(index int) (err error) {
	target := a.session.Cluster.ReplicaDirectory(index)
	source := filepath.Join(a.directory, filepath.Base(target))
	for _, name := range []string{"identity.pem", "manifest.json"} {
		err = errors.Join(err, os.Rename(filepath.Join(source, name), filepath.Join(target, name)))
	}
	return errors.Join(err, os.RemoveAll(source), os.RemoveAll(a.session.Cluster.DataDirectory(index)),
		os.RemoveAll(a.session.Cluster.HistoryPath(index)))
}

// runCommand repeats `fenmark admin` until it succeeds, or until deadlineS.
func (a *administrator) runCommand(ctx context.Context, deadlineS float64, name string, arguments ...string) error {
	ctx, cancel := context.WithTimeout(ctx, scenario.Seconds(deadlineS)-a.session.GetTime())
	defer cancel()
	arguments = append([]string{"admin", name, "--dir", a.directory}, arguments...)
	for ; ctx.Err() == nil; time.Sleep(retryDelay) {
		fmt.Fprintf(a.log, "%.3f: %v\n", a.session.GetTime().Seconds(), arguments)
		command := exec.CommandContext(ctx, a.program, arguments...)
		if command.Stdout, command.Stderr = a.log, a.log; command.Run() == nil {
			return nil
		}
	}
	return fmt.Errorf("`fenmark admin %s` has not succeeded by %.1f s", name, deadlineS)
}

func (a *administrator) sleepUntil(ctx context.Context, atS float64) {
	select {
	case <-ctx.Done():
	case <-time.After(scenario.Seconds(atS) - a.session.GetTime()):
	}
}

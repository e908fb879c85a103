package rwal

/*
#include <rwal/rwal.h>

rwal_error* rwalGoLoadCheckpoint(uintptr_t, rwal_position*);
rwal_error* rwalGoApplyCommits(uintptr_t, uint64_t, rwal_commit*, size_t);
rwal_error* rwalGoSaveCheckpoint(uintptr_t, rwal_position);
void rwalGoReportWarning(uintptr_t, char*);
*/
import "C"

import (
	"context"
	"runtime/cgo"
	"time"
)

// Engine is a state machine that an EngineHost keeps equal to the log. An error or a panic of a method ends
// the host. The error's code is the Code that it wraps, or ErrIO. A method must not call the host.
type Engine interface {
	// LoadCheckpoint loads the durable state and returns its position, which is zero for an empty state.
	LoadCheckpoint() (Position, error)
	// ApplyCommit is called in lsn order, once for each commit. A call that fails must change nothing.
	ApplyCommit(commit Commit) error
	// SaveCheckpoint makes a state at or after position durable, atomically with the position of the last
	// commit that the state includes. It runs concurrently with ApplyCommit.
	SaveCheckpoint(position Position) error
}

// EngineHost runs one instance of an engine: recovery, following, takeover, fencing and checkpoints. At most
// one instance of a name is active, that is, able to commit. It is safe for concurrent use.
type EngineHost struct {
	handle *handle[*C.rwal_engine_host]
	logID  LogID
}

// StartEngineHost loads the checkpoint of engine, and applies the log through its current end.
func (client *Client) StartEngineHost(engine Engine, options EngineOptions) (*EngineHost, error) {
	var call arguments
	defer call.free()
	first, count := call.addOptions(options)
	if call.err != nil {
		return nil, call.err
	}
	engineHandle := cgo.NewHandle(hostedEngine{engine, options.OnWarning})
	callbacks := C.rwal_engine{
		context:         C.uintptr_t(engineHandle),
		load_checkpoint: (*[0]byte)(C.rwalGoLoadCheckpoint),
		apply_commits:   (*[0]byte)(C.rwalGoApplyCommits),
		save_checkpoint: (*[0]byte)(C.rwalGoSaveCheckpoint),
	}
	if options.OnWarning != nil {
		callbacks.report_warning = (*[0]byte)(C.rwalGoReportWarning)
	}
	var host *C.rwal_engine_host
	if err := client.handle.use(func(pointer *C.rwal_client) *C.rwal_error {
		return C.rwal_start_engine_host(pointer, &callbacks, first, count, &host)
	}); err != nil {
		engineHandle.Delete()
		return nil, err
	}
	return &EngineHost{newHandle("engine host", host, func(pointer *C.rwal_engine_host) {
		C.rwal_close_engine_host(pointer)
		engineHandle.Delete()
	}), client.logID}, nil
}

// Close waits for the submitted commits, lets a following instance take over, and saves a final checkpoint.
// No method of the engine runs after it returns.
func (host *EngineHost) Close() error {
	if host.handle.acquire() != nil {
		return nil
	}
	defer host.handle.close()
	defer host.handle.release()
	return takeError(C.rwal_stop_engine_host(host.handle.pointer)).toInterface()
}

// FollowLog applies the commits of the active instance, and takes over when its lease ends. It returns nil
// once this instance is active, and continues through outages of the log.
func (host *EngineHost) FollowLog(ctx context.Context) error {
	for isActive := C.bool(false); !isActive; {
		if ctx.Err() != nil {
			return newContextError(ErrUnavailable, ctx.Err())
		}
		if err := host.handle.use(func(pointer *C.rwal_engine_host) *C.rwal_error {
			return C.rwal_follow_log(pointer, C.int64_t(pollInterval), &isActive)
		}); err != nil {
			return err
		}
	}
	return nil
}

// TakeOver makes this instance active now, and fences the previous one even if it is alive.
func (host *EngineHost) TakeOver() error {
	return host.handle.use(func(pointer *C.rwal_engine_host) *C.rwal_error {
		return C.rwal_take_over(pointer)
	}).toInterface()
}

// KeepActive renews the lease, and repairs the writer after a failed commit, until ctx ends or the instance
// cannot continue, for example with ErrWriterFenced. It always returns an error.
func (host *EngineHost) KeepActive(ctx context.Context) error {
	for ctx.Err() == nil {
		if err := host.handle.use(func(pointer *C.rwal_engine_host) *C.rwal_error {
			return C.rwal_keep_active(pointer, C.int64_t(pollInterval))
		}); err != nil {
			return err
		}
	}
	return newContextError(ErrUnavailable, ctx.Err())
}

// CheckActive fails unless this instance is active. The message names the active one. It must succeed before
// the first commit or read, which would otherwise end the host.
func (host *EngineHost) CheckActive() error {
	return host.handle.use(func(pointer *C.rwal_engine_host) *C.rwal_error {
		return C.rwal_check_engine_active(pointer)
	}).toInterface()
}

// CommitRecords commits records, and returns once the engine has applied them. An error matches either
// ErrRefused or ErrOutcomeUnknown. If the log does not answer, the host keeps resolving the outcome.
func (host *EngineHost) CommitRecords(ctx context.Context, records ...[]byte) (Position, error) {
	if ctx.Err() != nil {
		return Position{}, newContextError(ErrUnavailable, ctx.Err()).withOutcome(C.RWAL_REFUSED)
	}
	return host.SubmitCommit(records...).Wait(ctx)
}

// SubmitCommit is CommitRecords without the wait. Pending commits are independent: each may fail alone, and a
// retry may reorder them. It blocks, for at most half of EngineOptions.Timeout, while the engine lags.
func (host *EngineHost) SubmitCommit(records ...[]byte) *PendingCommit {
	packed := packRecords(records)
	defer packedRecordsPool.Put(packed)
	data, sizes, count := packed.getArguments()
	return host.submitOperation(func(tag C.uint64_t) {
		C.rwal_submit_engine_commit(host.handle.pointer, data, sizes, count, completions.queue, tag)
	})
}

// ConfirmRead makes a read linearizable: after it succeeds, the state has every commit that was confirmed
// before the call.
func (host *EngineHost) ConfirmRead(ctx context.Context) error {
	pending := host.submitOperation(func(tag C.uint64_t) {
		C.rwal_submit_read_confirmation(host.handle.pointer, completions.queue, tag)
	})
	select {
	case <-pending.Done():
		if pending.err != nil {
			pending.err.outcome = nil
		}
		return pending.err.toInterface()
	case <-ctx.Done():
		return newContextError(ErrUnavailable, ctx.Err())
	}
}

func (host *EngineHost) submitOperation(submit func(tag C.uint64_t)) *PendingCommit {
	pending := newPendingCommit(host.logID, time.Time{})
	if err := host.handle.acquire(); err != nil {
		return pending.refuse(err)
	}
	defer host.handle.release()
	submit(completions.addReceiver(pending))
	return pending
}

// RequestCheckpoint starts a checkpoint without waiting for it.
func (host *EngineHost) RequestCheckpoint() error {
	return host.handle.use(func(pointer *C.rwal_engine_host) *C.rwal_error {
		C.rwal_request_engine_checkpoint(pointer)
		return nil
	}).toInterface()
}

// GetPosition returns the position of the engine's state.
func (host *EngineHost) GetPosition() (Position, error) {
	var position C.rwal_position
	err := host.handle.use(func(pointer *C.rwal_engine_host) *C.rwal_error {
		position = C.rwal_get_engine_position(pointer)
		return nil
	})
	return Position{LogID(position.log_id), uint64(position.lsn)}, err.toInterface()
}

package rwal

// #include <rwal/rwal.h>
import "C"

import (
	"context"
	"fmt"
	"time"
	"unsafe"
)

// Client is a connection to one log. Its writers, readers and engine hosts may outlive it. It is safe for
// concurrent use.
type Client struct {
	handle *handle[*C.rwal_client]
	logID  LogID
}

// ConnectClient connects to the log options.LogName. For many logs, use one Cluster instead.
func ConnectClient(ctx context.Context, options Options) (*Client, error) {
	if err := startDispatcher(); err != nil {
		return nil, err
	}
	var call request
	first, count := call.addOptions(options)
	return openClient(ctx, &call, func(timeout C.int64_t, client **C.rwal_client) *Error {
		return takeError(C.rwal_connect_client_r(nil, first, count, timeout, client))
	})
}

func openClient(ctx context.Context, call *request, open func(C.int64_t, **C.rwal_client) *Error) (*Client, error) {
	var pointer *C.rwal_client
	var logID C.uint64_t
	call.discard = func() { C.rwal_close_client(pointer) }
	if err := call.run(ctx, func(timeout C.int64_t) *Error {
		deadline := time.Now().Add(time.Duration(timeout))
		err := open(timeout, &pointer)
		if err == nil {
			err = takeError(C.rwal_get_log_id_r(pointer, getRemainingNanoseconds(deadline), &logID))
		}
		if err != nil {
			call.discard()
		}
		return err
	}); err != nil {
		return nil, err
	}
	return &Client{newHandle("client", pointer, func(p *C.rwal_client) { C.rwal_close_client(p) }), LogID(logID)}, nil
}

// Close makes later calls fail with ErrClosed. Running calls continue.
func (client *Client) Close() error {
	client.handle.close()
	return nil
}

// LogID returns the branch of every position that this client returns. After a fork its calls fail with
// ErrLogMismatch.
func (client *Client) LogID() LogID { return client.logID }

// GetCommitPosition returns the end of the log. It is linearizable.
func (client *Client) GetCommitPosition(ctx context.Context) (Position, error) {
	var lsn C.uint64_t
	if err := runRequest(ctx, client.handle, &request{}, func(pointer *C.rwal_client, timeout C.int64_t) *C.rwal_error {
		return C.rwal_get_commit_lsn_r(pointer, timeout, &lsn)
	}); err != nil {
		return Position{}, err
	}
	return Position{client.logID, uint64(lsn)}, nil
}

// CheckPosition fails with ErrLogMismatch unless this log has the commits through position.
func (client *Client) CheckPosition(ctx context.Context, position Position) error {
	return runRequest(ctx, client.handle, &request{}, func(pointer *C.rwal_client, timeout C.int64_t) *C.rwal_error {
		return C.rwal_check_position_r(pointer, convertPosition(position), timeout)
	}).toInterface()
}

// ResolveCommit decides an unknown outcome. The commit is confirmed if there is no error, and refused if the
// error matches ErrRefused. After any other error it is still unknown.
//
// logID is the LogID of the client that has submitted the commit. The call fails with ErrLogMismatch if a
// fork may have lost the commit, unless logID is that of this client.
func (client *Client) ResolveCommit(ctx context.Context, commitID string, logID LogID) (Position, error) {
	var resolution C.rwal_resolution
	call := request{discard: func() { C.rwal_free_error(resolution.reason) }}
	text := call.addText("commitID", commitID)
	if err := runRequest(ctx, client.handle, &call, func(pointer *C.rwal_client, timeout C.int64_t) *C.rwal_error {
		return C.rwal_resolve_commit_r(pointer, text, C.uint64_t(logID), timeout, &resolution)
	}); err != nil {
		return Position{}, err
	}
	if err := takeError(resolution.reason); err != nil {
		return Position{}, err.withOutcome(resolution.kind)
	}
	return Position{client.logID, uint64(resolution.lsn)}, nil
}

func formatSubject(logID LogID, kind, name string) string {
	return fmt.Sprintf("%s=%q of log_id=%s", kind, name, logID)
}

// AdvanceCheckpoint creates or advances consumer, which then needs no commit at or below position.
func (client *Client) AdvanceCheckpoint(ctx context.Context, consumer string, position Position) error {
	call := request{subject: formatSubject(client.logID, "consumer", consumer)}
	name := call.addText("consumer", consumer)
	return runRequest(ctx, client.handle, &call, func(pointer *C.rwal_client, timeout C.int64_t) *C.rwal_error {
		var released C.rwal_released_range
		return C.rwal_advance_checkpoint_r(pointer, name, convertPosition(position), timeout, &released)
	}).toInterface()
}

// RemoveConsumer lets the log recycle the commits that only consumer retains.
func (client *Client) RemoveConsumer(ctx context.Context, consumer string) error {
	call := request{subject: formatSubject(client.logID, "consumer", consumer)}
	name := call.addText("consumer", consumer)
	return runRequest(ctx, client.handle, &call, func(pointer *C.rwal_client, timeout C.int64_t) *C.rwal_error {
		return C.rwal_remove_consumer_r(pointer, name, timeout)
	}).toInterface()
}

// ListConsumers returns the position of each consumer.
func (client *Client) ListConsumers(ctx context.Context) (map[string]Position, error) {
	for count := C.size_t(64); ; {
		consumers := make([]C.rwal_consumer, count)
		if err := runRequest(ctx, client.handle, &request{}, func(pointer *C.rwal_client, timeout C.int64_t) *C.rwal_error {
			return C.rwal_copy_consumers_r(pointer, timeout, &consumers[0], C.size_t(len(consumers)), &count)
		}); err != nil {
			return nil, err
		}
		if int(count) > len(consumers) {
			continue
		}
		positions := map[string]Position{}
		for index := range consumers[:count] {
			positions[C.GoString(&consumers[index].name[0])] = Position{client.logID, uint64(consumers[index].lsn)}
		}
		return positions, nil
	}
}

// IsCheckpointRequested returns true while consumers retain more than half of log_budget. It does not block.
func (client *Client) IsCheckpointRequested() bool {
	if client.handle.acquire() != nil {
		return false
	}
	defer client.handle.release()
	return bool(C.rwal_is_checkpoint_requested(client.handle.pointer))
}

func convertInstance(source *C.rwal_active_instance) ActiveInstance {
	return ActiveInstance{C.GoString(&source.instance[0]), C.GoString(&source.address[0]), uint64(source.takeover_id)}
}

// GetActiveInstance returns the active instance of engine, or the zero value. A paused instance counts as
// active until its lease ends.
func (client *Client) GetActiveInstance(ctx context.Context, engine string) (ActiveInstance, error) {
	var active C.rwal_active_instance
	var call request
	name := call.addText("engine", engine)
	if err := runRequest(ctx, client.handle, &call, func(pointer *C.rwal_client, timeout C.int64_t) *C.rwal_error {
		return C.rwal_get_active_instance_r(pointer, name, timeout, &active)
	}); err != nil {
		return ActiveInstance{}, err
	}
	return convertInstance(&active), nil
}

// WaitForInstanceChange returns the result of GetActiveInstance as soon as it differs from previous. It
// continues through failovers and outages of the log.
func (client *Client) WaitForInstanceChange(ctx context.Context, engine string,
	previous ActiveInstance) (ActiveInstance, error) {
	var call arguments
	defer call.free()
	name := call.addText("engine", engine)
	active := C.rwal_active_instance{takeover_id: C.uint64_t(previous.TakeoverID)}
	copy(unsafe.Slice((*byte)(unsafe.Pointer(&active.instance)), C.RWAL_NAME_SIZE-1), previous.Instance)
	copy(unsafe.Slice((*byte)(unsafe.Pointer(&active.address)), C.RWAL_NAME_SIZE-1), previous.Address)
	err := call.err
	for err == nil && convertInstance(&active) == previous {
		if ctx.Err() != nil {
			return previous, newContextError(ErrUnavailable, ctx.Err())
		}
		err = client.handle.use(func(pointer *C.rwal_client) *C.rwal_error {
			return C.rwal_wait_for_instance_change_r(pointer, name, &active, C.int64_t(pollInterval), &active)
		})
	}
	return convertInstance(&active), err.toInterface()
}

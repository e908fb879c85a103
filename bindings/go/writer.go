package rwal

// #include <rwal/rwal.h>
import "C"

import (
	"context"
	"time"
)

// bufferRetryInterval is how long a commit waits between two attempts while the buffer is full.
const bufferRetryInterval = time.Millisecond

// Writer appends commits, each at most once and in submission order, also across failovers. It is safe for
// concurrent use.
type Writer struct {
	handle        *handle[*C.rwal_writer]
	startPosition Position
	subject       string
}

// OpenWriter opens an anonymous writer, or fences the previous holder of options.Name.
func (client *Client) OpenWriter(ctx context.Context, options WriterOptions) (*Writer, error) {
	var writer *C.rwal_writer
	call := request{discard: func() { C.rwal_close_writer(writer) }}
	if options.Name != "" {
		call.subject = formatSubject(client.logID, "writer", options.Name)
	}
	first, count := call.addOptions(options)
	if err := runRequest(ctx, client.handle, &call, func(pointer *C.rwal_client, timeout C.int64_t) *C.rwal_error {
		return C.rwal_open_writer_r(pointer, first, count, timeout, &writer)
	}); err != nil {
		return nil, err
	}
	startPosition := Position{client.logID, uint64(C.rwal_get_start_lsn(writer))}
	free := func(pointer *C.rwal_writer) { C.rwal_close_writer(pointer) }
	return &Writer{newHandle("writer", writer, free), startPosition, call.subject}, nil
}

// Close makes later calls fail with ErrClosed. Submitted commits continue until their deadlines, and Close
// waits for them unless another call of the writer is running.
func (writer *Writer) Close() error {
	writer.handle.close()
	return nil
}

// StartPosition returns the end of the log when the writer was opened. No commit of an earlier holder of its
// name can appear above it.
func (writer *Writer) StartPosition() Position { return writer.startPosition }

// CommitRecords appends records atomically, and returns their position once they are durable on two nodes.
// An error matches either ErrRefused or ErrOutcomeUnknown.
func (writer *Writer) CommitRecords(ctx context.Context, records ...[]byte) (Position, error) {
	return writer.SubmitCommit(ctx, records...).Wait(ctx)
}

// SubmitCommit is the pipelined form of CommitRecords. It copies records, and blocks only while the buffer is
// full. After it returns, only the deadline of ctx applies to the commit.
func (writer *Writer) SubmitCommit(ctx context.Context, records ...[]byte) *PendingCommit {
	pending := newPendingCommit(writer.startPosition.LogID, getDeadline(ctx, DefaultTimeout))
	if err := writer.handle.acquire(); err != nil {
		return pending.refuse(err)
	}
	defer writer.handle.release()
	packed := packRecords(records)
	defer packedRecordsPool.Put(packed)
	data, sizes, count := packed.getArguments()
	tag := completions.addReceiver(pending)
	for {
		if err := writer.checkSubmission(ctx); err != nil {
			// The refusal of an empty commit makes a named writer refuse the successors of this one. Its
			// completion has no receiver.
			completions.removeReceiver(tag)
			C.rwal_submit_packed_commit(writer.handle.pointer, nil, nil, 0, 0, completions.queue, tag)
			return pending.refuse(err)
		}
		if C.rwal_try_submit_packed_commit(writer.handle.pointer, data, sizes, count,
			getRemainingNanoseconds(pending.deadline), 0, completions.queue, tag) {
			return pending
		}
		time.Sleep(bufferRetryInterval)
	}
}

// checkSubmission leaves an expired deadline to librwal, which knows why the commit could not be sent.
func (writer *Writer) checkSubmission(ctx context.Context) *Error {
	select {
	case <-writer.handle.closed:
		return writer.handle.newClosedError()
	default:
	}
	select {
	case <-ctx.Done():
		if ctx.Err() != context.DeadlineExceeded {
			return newContextError(ErrUnavailable, ctx.Err())
		}
	default:
	}
	return nil
}

// Reset lets a named writer commit again after a commit that was not confirmed. It makes the outcomes of all
// earlier commits final, and returns the end of the log.
func (writer *Writer) Reset(ctx context.Context) (Position, error) {
	var lsn C.uint64_t
	call := request{subject: writer.subject}
	if err := runRequest(ctx, writer.handle, &call, func(pointer *C.rwal_writer, timeout C.int64_t) *C.rwal_error {
		return C.rwal_reset_writer_r(pointer, timeout, &lsn)
	}); err != nil {
		return Position{}, err
	}
	return Position{writer.startPosition.LogID, uint64(lsn)}, nil
}

// AdvanceCheckpoint is Client.AdvanceCheckpoint, but fails with ErrWriterFenced unless the writer holds its name.
func (writer *Writer) AdvanceCheckpoint(ctx context.Context, consumer string, position Position) error {
	call := request{subject: formatSubject(writer.startPosition.LogID, "consumer", consumer)}
	name := call.addText("consumer", consumer)
	return runRequest(ctx, writer.handle, &call, func(pointer *C.rwal_writer, timeout C.int64_t) *C.rwal_error {
		return C.rwal_advance_writer_checkpoint_r(pointer, name, convertPosition(position), timeout)
	}).toInterface()
}

package rwal

// #include <rwal/rwal.h>
import "C"

import (
	"context"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"
)

// PendingCommit is a submitted commit. It occupies no goroutine and no thread.
type PendingCommit struct {
	done     chan struct{}
	deadline time.Time // Zero if librwal may answer after the deadline of the submitting context.
	position Position
	err      *Error
}

// Done returns a channel that is closed once the commit has an outcome.
func (pending *PendingCommit) Done() <-chan struct{} { return pending.done }

// Wait returns the position of the confirmed commit, or an error that matches either ErrRefused or
// ErrOutcomeUnknown. If ctx ends first, the outcome is unknown, and Wait can be called again.
func (pending *PendingCommit) Wait(ctx context.Context) (Position, error) {
	select {
	case <-pending.done:
	case <-ctx.Done():
		// After the commit's own deadline its outcome, which has a CommitID, is imminent.
		if !pending.isDone() && (pending.deadline.IsZero() || time.Now().Before(pending.deadline)) {
			err := newContextError(ErrOutcomeUnknown, ctx.Err())
			err.Pending = pending
			return Position{}, err
		}
		<-pending.done
	}
	if pending.err == nil {
		return pending.position, nil
	}
	err := *pending.err
	if err.cause == nil {
		err.cause = getContextError(ctx)
	}
	return Position{}, &err
}

func (pending *PendingCommit) isDone() bool {
	select {
	case <-pending.done:
		return true
	default:
		return false
	}
}

func newPendingCommit(logID LogID, deadline time.Time) *PendingCommit {
	return &PendingCommit{done: make(chan struct{}), deadline: deadline, position: Position{LogID: logID}}
}

func (pending *PendingCommit) refuse(err *Error) *PendingCommit {
	pending.err = err.withOutcome(C.RWAL_REFUSED)
	close(pending.done)
	return pending
}

func (pending *PendingCommit) complete(outcome *C.rwal_outcome) (isFinal bool) {
	pending.position.LSN = uint64(outcome.lsn)
	if outcome.kind != C.RWAL_CONFIRMED {
		pending.err = (&Error{Code: Code(outcome.reason), Message: C.GoString(outcome.message),
			CommitID: C.GoString(outcome.commit_id)}).withOutcome(outcome.kind)
	}
	close(pending.done)
	return true
}

// receiver is the target of the completions with one tag. Its method must not block.
type receiver interface {
	complete(outcome *C.rwal_outcome) (isFinal bool)
}

type receiverShard struct {
	sync.Mutex
	receivers map[C.uint64_t]receiver
}

// dispatcher delivers the completions of the whole process. Go's network poller waits for its queue.
type dispatcher struct {
	queue   *C.rwal_completion_queue
	lastTag atomic.Uint64
	shards  [16]receiverShard
}

var (
	completions     dispatcher
	dispatcherMutex sync.Mutex
)

// startDispatcher precedes the first connection.
func startDispatcher() *Error {
	dispatcherMutex.Lock()
	defer dispatcherMutex.Unlock()
	if completions.queue != nil {
		return nil
	}
	var queue *C.rwal_completion_queue
	if err := takeError(C.rwal_open_completion_queue_r(&queue)); err != nil {
		return err
	}
	completions.queue = queue
	for index := range completions.shards {
		completions.shards[index].receivers = map[C.uint64_t]receiver{}
	}
	// Neither the file nor the queue is ever closed, so they can share the descriptor.
	go completions.run(os.NewFile(uintptr(C.rwal_get_completion_fd(queue)), "rwal-completions"))
	return nil
}

func (d *dispatcher) getShard(tag C.uint64_t) *receiverShard {
	return &d.shards[tag%C.uint64_t(len(d.shards))]
}

func (d *dispatcher) addReceiver(target receiver) C.uint64_t {
	tag := C.uint64_t(d.lastTag.Add(1))
	shard := d.getShard(tag)
	shard.Lock()
	shard.receivers[tag] = target
	shard.Unlock()
	return tag
}

func (d *dispatcher) removeReceiver(tag C.uint64_t) {
	shard := d.getShard(tag)
	shard.Lock()
	delete(shard.receivers, tag)
	shard.Unlock()
}

func (d *dispatcher) run(file *os.File) {
	var first *C.rwal_completion
	connection, err := file.SyscallConn()
	if err == nil {
		// Taking the completions resets the descriptor, so each later one causes a new event.
		err = connection.Read(func(uintptr) (isFinished bool) {
			count := C.rwal_take_completions(d.queue, &first)
			d.deliverCompletions(unsafe.Slice(first, count))
			return false
		})
	}
	panic("rwal: cannot poll the completion queue: " + err.Error())
}

func (d *dispatcher) deliverCompletions(taken []C.rwal_completion) {
	for index := range taken {
		completion := &taken[index]
		shard := d.getShard(completion.tag)
		shard.Lock()
		if target := shard.receivers[completion.tag]; target != nil && target.complete(&completion.outcome) {
			delete(shard.receivers, completion.tag)
		}
		shard.Unlock()
	}
}

// packedRecords holds the records of one commit, concatenated, because C may not receive nested Go pointers.
type packedRecords struct {
	data  []byte
	sizes []C.size_t
}

var packedRecordsPool = sync.Pool{New: func() any { return new(packedRecords) }}

func packRecords(records [][]byte) *packedRecords {
	packed := packedRecordsPool.Get().(*packedRecords)
	packed.data, packed.sizes = packed.data[:0], packed.sizes[:0]
	for _, record := range records {
		packed.data = append(packed.data, record...)
		packed.sizes = append(packed.sizes, C.size_t(len(record)))
	}
	return packed
}

func (packed *packedRecords) getArguments() (*C.char, *C.size_t, C.size_t) {
	data := (*C.char)(unsafe.Pointer(getFirstElement(packed.data)))
	return data, getFirstElement(packed.sizes), C.size_t(len(packed.sizes))
}

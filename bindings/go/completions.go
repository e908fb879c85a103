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
	// done is nil until a caller waits, because a channel would be most of a commit's garbage. It is
	// &closedChannel once the commit has an outcome.
	done     atomic.Pointer[chan struct{}]
	deadline time.Time // Zero if librwal may answer after the deadline of the submitting context.
	position Position
	err      *Error
}

var closedChannel = make(chan struct{})

func init() { close(closedChannel) }

// Done returns a channel that is closed once the commit has an outcome.
func (pending *PendingCommit) Done() <-chan struct{} {
	if pending.done.Load() == nil {
		done := make(chan struct{})
		pending.done.CompareAndSwap(nil, &done)
	}
	return *pending.done.Load()
}

// Wait returns the position of the confirmed commit, or an error that matches either ErrRefused or
// ErrOutcomeUnknown. If ctx ends first, the outcome is unknown, and Wait can be called again.
func (pending *PendingCommit) Wait(ctx context.Context) (Position, error) {
	if !pending.isDone() && !pending.waitForOutcome(ctx) {
		err := newContextError(ErrOutcomeUnknown, ctx.Err())
		err.Pending = pending
		return Position{}, err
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

// waitForOutcome returns false if ctx ends before the commit's own deadline. After that deadline the outcome,
// which has a CommitID, is imminent.
func (pending *PendingCommit) waitForOutcome(ctx context.Context) bool {
	select {
	case <-pending.Done():
	case <-ctx.Done():
		if pending.deadline.IsZero() || time.Now().Before(pending.deadline) {
			return pending.isDone()
		}
		<-pending.Done()
	}
	return true
}

func (pending *PendingCommit) isDone() bool { return pending.done.Load() == &closedChannel }

func (pending *PendingCommit) markDone() {
	if done := pending.done.Swap(&closedChannel); done != nil {
		close(*done)
	}
}

func newPendingCommit(logID LogID, deadline time.Time) *PendingCommit {
	return &PendingCommit{deadline: deadline, position: Position{LogID: logID}}
}

func (pending *PendingCommit) refuse(err *Error) *PendingCommit {
	pending.err = err.withOutcome(C.RWAL_REFUSED)
	pending.markDone()
	return pending
}

func (pending *PendingCommit) complete(outcome *C.rwal_outcome) (isFinal bool) {
	pending.position.LSN = uint64(outcome.lsn)
	if outcome.kind != C.RWAL_CONFIRMED {
		pending.err = (&Error{Code: Code(outcome.reason), Message: C.GoString(outcome.message),
			CommitID: C.GoString(outcome.commit_id)}).withOutcome(outcome.kind)
	}
	pending.markDone()
	return true
}

// receiver is the target of the completions with one tag. Its method must not block.
type receiver interface {
	complete(outcome *C.rwal_outcome) (isFinal bool)
}

// receiverSlot is an entry of the dispatcher's table. The low half of a tag is the index of its slot. The high
// half counts the slot's uses, so that a late completion cannot reach a later receiver.
type receiverSlot struct {
	tag    C.uint64_t
	target receiver
}

// dispatcher delivers the completions of the whole process. Go's network poller waits for its queue.
type dispatcher struct {
	queue       *C.rwal_completion_queue
	mutex       sync.Mutex // Guards slots and freeIndexes.
	slots       []receiverSlot
	freeIndexes []uint32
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
	// Neither the file nor the queue is ever closed, so they can share the descriptor.
	go completions.run(os.NewFile(uintptr(C.rwal_get_completion_fd(queue)), "rwal-completions"))
	return nil
}

func (d *dispatcher) addReceiver(target receiver) C.uint64_t {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.freeIndexes) == 0 {
		d.freeIndexes = append(d.freeIndexes, uint32(len(d.slots)))
		d.slots = append(d.slots, receiverSlot{tag: C.uint64_t(len(d.slots))})
	}
	slot := &d.slots[d.freeIndexes[len(d.freeIndexes)-1]]
	d.freeIndexes = d.freeIndexes[:len(d.freeIndexes)-1]
	slot.target = target
	return slot.tag
}

func (d *dispatcher) removeReceiver(tag C.uint64_t) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.releaseSlot(tag)
}

// releaseSlot requires the mutex, and that tag has a receiver.
func (d *dispatcher) releaseSlot(tag C.uint64_t) {
	d.slots[uint32(tag)] = receiverSlot{tag: tag + 1<<32}
	d.freeIndexes = append(d.freeIndexes, uint32(tag))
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
		d.mutex.Lock()
		slot := d.slots[uint32(completion.tag)]
		if slot.tag == completion.tag && slot.target.complete(&completion.outcome) {
			d.releaseSlot(completion.tag)
		}
		d.mutex.Unlock()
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

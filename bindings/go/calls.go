package rwal

// #cgo pkg-config: rwal
// #include <rwal/rwal.h>
// #include <stdlib.h>
import "C"

import (
	"context"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"
)

// pollInterval is the longest time for which a wait in librwal does not check its context.
const pollInterval = 50 * time.Millisecond

// handle owns a C object, and frees it once it is closed and no call uses it.
type handle[Pointer any] struct {
	pointer Pointer
	kind    string
	free    func(Pointer)
	state   atomic.Int64 // Twice the number of calls, plus one once closed.
	closed  chan struct{}
}

func newHandle[Pointer any](kind string, pointer Pointer, free func(Pointer)) *handle[Pointer] {
	created := &handle[Pointer]{pointer: pointer, kind: kind, free: free, closed: make(chan struct{})}
	runtime.SetFinalizer(created, func(unreachable *handle[Pointer]) { go unreachable.close() })
	return created
}

func (h *handle[Pointer]) newClosedError() *Error {
	return newError(ErrClosed, "the %s is closed", h.kind)
}

func (h *handle[Pointer]) acquire() *Error {
	for {
		state := h.state.Load()
		if state%2 == 1 {
			return h.newClosedError()
		}
		if h.state.CompareAndSwap(state, state+2) {
			return nil
		}
	}
}

func (h *handle[Pointer]) release() {
	if h.state.Add(-2) == 1 {
		go h.free(h.pointer) // Freeing a writer waits for its outcomes.
	}
}

func (h *handle[Pointer]) close() {
	for state := h.state.Load(); state%2 == 0; state = h.state.Load() {
		if h.state.CompareAndSwap(state, state+1) {
			close(h.closed)
			if state == 0 {
				h.free(h.pointer)
			}
		}
	}
}

// use runs function while the C object cannot be freed.
func (h *handle[Pointer]) use(function func(Pointer) *C.rwal_error) *Error {
	if err := h.acquire(); err != nil {
		return err
	}
	defer h.release()
	return takeError(function(h.pointer))
}

func getDeadline(ctx context.Context, defaultTimeout time.Duration) time.Time {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		return deadline
	}
	return time.Now().Add(defaultTimeout)
}

func getRemainingNanoseconds(deadline time.Time) C.int64_t {
	if remaining := time.Until(deadline); remaining > 0 {
		return C.int64_t(remaining)
	}
	return 0
}

// request describes one blocking call of librwal.
type request struct {
	arguments
	// subject names what the call changes, or is empty. Calls with one subject exclude each other, so a
	// cancelled call cannot take effect after a later one.
	subject string
	// discard frees the result of a successful call that was cancelled.
	discard func()
}

// runningSubjects maps each subject with a running call to a channel that is closed at its end.
var runningSubjects sync.Map

// lockSubject returns the function that releases subject.
func lockSubject(ctx context.Context, subject string, deadline time.Time) (func(), *Error) {
	if subject == "" {
		return func() {}, nil
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	for finished := make(chan struct{}); ; {
		earlier, isRunning := runningSubjects.LoadOrStore(subject, finished)
		if !isRunning {
			return func() { runningSubjects.Delete(subject); close(finished) }, nil
		}
		select {
		case <-earlier.(chan struct{}):
		case <-ctx.Done():
			err := newContextError(ErrUnavailable, ctx.Err())
			err.Message = "an earlier call for " + subject + " is still running"
			return nil, err
		}
	}
}

// run calls function with the remaining timeout, and returns early if ctx is cancelled. The variables that
// function writes may be read only after a success.
func (r *request) run(ctx context.Context, function func(timeout C.int64_t) *Error) *Error {
	deadline := getDeadline(ctx, DefaultTimeout)
	err, unlock := r.err, func() {}
	if err == nil && ctx.Err() != nil {
		err = newContextError(ErrUnavailable, ctx.Err())
	}
	if err == nil {
		unlock, err = lockSubject(ctx, r.subject, deadline)
	}
	if err != nil {
		r.free()
		return err
	}
	result, abandoned := make(chan *Error), make(chan struct{})
	go func() {
		err := function(getRemainingNanoseconds(deadline))
		r.free()
		unlock()
		select {
		case result <- err:
		case <-abandoned:
			if err == nil && r.discard != nil {
				r.discard()
			}
		}
	}()
	select {
	case err = <-result:
	case <-ctx.Done():
		if ctx.Err() == context.DeadlineExceeded {
			err = <-result // librwal has the same deadline, and its error names the cause.
			break
		}
		close(abandoned)
		if r.subject != "" {
			return newContextError(ErrOutcomeUnknown, ctx.Err())
		}
		return newContextError(ErrUnavailable, ctx.Err())
	}
	if err != nil {
		err.cause = getContextError(ctx)
	}
	return err
}

// getContextError is ctx.Err, but does not lag behind the deadline.
func getContextError(ctx context.Context) error {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline && ctx.Err() == nil && !time.Now().Before(deadline) {
		return context.DeadlineExceeded
	}
	return ctx.Err()
}

// runRequest is request.run for a call with the object of h.
func runRequest[Pointer any](ctx context.Context, h *handle[Pointer], r *request,
	function func(pointer Pointer, timeout C.int64_t) *C.rwal_error) *Error {
	return r.run(ctx, func(timeout C.int64_t) *Error {
		return h.use(func(pointer Pointer) *C.rwal_error { return function(pointer, timeout) })
	})
}

// arguments owns the C strings of one call.
type arguments struct {
	texts   []*C.char
	options []C.rwal_option
	err     *Error
}

func (a *arguments) addText(name, value string) *C.char {
	if strings.ContainsRune(value, 0) {
		a.err = newError(ErrInvalidArgument, "%s=%q contains a null character", name, value)
	}
	text := C.CString(value)
	a.texts = append(a.texts, text)
	return text
}

func (a *arguments) free() {
	for _, text := range a.texts {
		C.free(unsafe.Pointer(text))
	}
}

func getFirstElement[Element any](elements []Element) *Element {
	if len(elements) == 0 {
		return nil
	}
	return &elements[0]
}

func convertPosition(position Position) C.rwal_position {
	return C.rwal_position{log_id: C.uint64_t(position.LogID), lsn: C.uint64_t(position.LSN)}
}

package rwal

// #include <rwal/rwal.h>
import "C"

import (
	"errors"
	"fmt"
)

// Code is the cause of an error. Test for it with errors.Is.
type Code int

// The codes of librwal.
const (
	ErrInvalidArgument    Code = C.RWAL_INVALID_ARGUMENT
	ErrTooLarge           Code = C.RWAL_TOO_LARGE
	ErrOverloaded         Code = C.RWAL_OVERLOADED
	ErrLogFull            Code = C.RWAL_LOG_FULL
	ErrUnavailable        Code = C.RWAL_UNAVAILABLE
	ErrWriterFenced       Code = C.RWAL_WRITER_FENCED
	ErrPredecessorFailed  Code = C.RWAL_PREDECESSOR_FAILED
	ErrOutcomeUnknown     Code = C.RWAL_OUTCOME_UNKNOWN
	ErrExpired            Code = C.RWAL_EXPIRED
	ErrTrimmed            Code = C.RWAL_TRIMMED
	ErrNotFound           Code = C.RWAL_NOT_FOUND
	ErrAlreadyExists      Code = C.RWAL_ALREADY_EXISTS
	ErrPermissionDenied   Code = C.RWAL_PERMISSION_DENIED
	ErrLogMismatch        Code = C.RWAL_LOG_MISMATCH
	ErrCorruption         Code = C.RWAL_CORRUPTION
	ErrIO                 Code = C.RWAL_IO_ERROR
	ErrNoSpace            Code = C.RWAL_NO_SPACE
	ErrProtocolViolation  Code = C.RWAL_PROTOCOL_VIOLATION
	ErrUnsupportedVersion Code = C.RWAL_UNSUPPORTED_VERSION
	ErrNotPrimary         Code = C.RWAL_NOT_PRIMARY
	ErrGenerationClosed   Code = C.RWAL_GENERATION_CLOSED
	ErrClosed             Code = C.RWAL_CLOSED
)

// ErrRefused matches the error of a commit that is not in the log, and never will be. Every other error of a
// commit matches ErrOutcomeUnknown.
var ErrRefused = errors.New("refused")

// Error returns the name of the code, for example "log_full".
func (code Code) Error() string { return C.GoString(C.rwal_get_status_name(C.rwal_status(code))) }

// Error is the type of every error of this package, except io.EOF.
type Error struct {
	Code    Code
	Message string
	// CommitID is the argument of Client.ResolveCommit for a writer's commit that timed out after it was sent.
	CommitID string
	// Pending is set if the context was cancelled before the commit had an outcome. It still receives one.
	Pending *PendingCommit

	outcome error // ErrRefused, ErrOutcomeUnknown or nil.
	cause   error // The error of the context, or nil.
}

func (err *Error) Error() string { return "rwal: " + err.Code.Error() + ": " + err.Message }

// Is matches the code, and the outcome of a commit.
func (err *Error) Is(target error) bool { return target == err.Code || target == err.outcome }

// Unwrap returns the error of the context, if that has ended the call.
func (err *Error) Unwrap() error { return err.cause }

func newError(code Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func newContextError(code Code, cause error) *Error {
	return &Error{Code: code, Message: cause.Error(), cause: cause}
}

// takeError converts and frees the result of a C function.
func takeError(source *C.rwal_error) *Error {
	if source == nil {
		return nil
	}
	defer C.rwal_free_error(source)
	return &Error{Code: Code(source.status), Message: C.GoString(source.message)}
}

func (err *Error) withOutcome(kind C.rwal_outcome_kind) *Error {
	err.outcome = ErrOutcomeUnknown
	if kind == C.RWAL_REFUSED {
		err.outcome = ErrRefused
	}
	return err
}

// toInterface keeps a nil pointer from becoming a non-nil error.
func (err *Error) toInterface() error {
	if err == nil {
		return nil
	}
	return err
}

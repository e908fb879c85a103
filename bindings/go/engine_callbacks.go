package rwal

// #include <rwal/rwal.h>
import "C"

import (
	"errors"
	"fmt"
	"runtime/cgo"
	"runtime/debug"
	"strings"
	"unsafe"
)

// hostedEngine is the context of the callbacks.
type hostedEngine struct {
	Engine
	onWarning func(message string)
}

// callEngine converts an error or a panic, which must not unwind through librwal.
func callEngine(context C.uintptr_t, method func(hostedEngine) error) (result *C.rwal_error) {
	createError := func(code Code, message string) *C.rwal_error {
		var call arguments
		defer call.free()
		return C.rwal_create_error(C.rwal_status(code), call.addText("message", strings.ReplaceAll(message, "\x00", " ")))
	}
	defer func() {
		if value := recover(); value != nil {
			result = createError(ErrIO, fmt.Sprintf("panic: %v\n%s", value, debug.Stack()))
		}
	}()
	err := method(cgo.Handle(context).Value().(hostedEngine))
	if err == nil {
		return nil
	}
	code := ErrIO
	errors.As(err, &code)
	return createError(code, err.Error())
}

//export rwalGoLoadCheckpoint
func rwalGoLoadCheckpoint(context C.uintptr_t, output *C.rwal_position) *C.rwal_error {
	return callEngine(context, func(engine hostedEngine) error {
		position, err := engine.LoadCheckpoint()
		*output = convertPosition(position)
		return err
	})
}

//export rwalGoApplyCommits
func rwalGoApplyCommits(context C.uintptr_t, logID C.uint64_t, first *C.rwal_commit, count C.size_t) *C.rwal_error {
	return callEngine(context, func(engine hostedEngine) error {
		for _, commit := range copyCommits(LogID(logID), unsafe.Slice(first, count)) {
			if err := engine.ApplyCommit(commit); err != nil {
				return fmt.Errorf("lsn=%d: %w", commit.Position.LSN, err)
			}
		}
		return nil
	})
}

//export rwalGoSaveCheckpoint
func rwalGoSaveCheckpoint(context C.uintptr_t, position C.rwal_position) *C.rwal_error {
	return callEngine(context, func(engine hostedEngine) error {
		return engine.SaveCheckpoint(Position{LogID(position.log_id), uint64(position.lsn)})
	})
}

//export rwalGoReportWarning
func rwalGoReportWarning(context C.uintptr_t, message *C.char) {
	C.rwal_free_error(callEngine(context, func(engine hostedEngine) error {
		engine.onWarning(C.GoString(message))
		return nil
	}))
}

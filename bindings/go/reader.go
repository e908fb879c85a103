package rwal

// #include <rwal/rwal.h>
import "C"

import (
	"context"
	"io"
	"time"
	"unsafe"
)

// diagnosisInterval is how long a reader waits before it asks librwal why no commit arrives.
const diagnosisInterval = 250 * time.Millisecond

// Reader streams committed commits in lsn order, without gaps, and follows the tail. Concurrent calls of
// ReadCommits receive different commits.
type Reader struct {
	handle *handle[*C.rwal_reader]
	logID  LogID
	ready  readySignal
	lock   chan struct{} // Holds an element during ReadCommits.
}

type readySignal chan struct{}

func (signal readySignal) complete(*C.rwal_outcome) (isFinal bool) {
	select {
	case signal <- struct{}{}:
	default:
	}
	return false
}

// OpenReader fails with ErrLogMismatch if options.After belongs to another branch.
func (client *Client) OpenReader(ctx context.Context, options ReaderOptions) (*Reader, error) {
	var pointer *C.rwal_reader
	var after *C.rwal_position
	if options.After != nil {
		position := convertPosition(*options.After)
		after = &position
	}
	call := request{discard: func() { C.rwal_close_reader(pointer) }}
	first, count := call.addOptions(options)
	if err := runRequest(ctx, client.handle, &call, func(owner *C.rwal_client, _ C.int64_t) *C.rwal_error {
		return C.rwal_open_reader_r(owner, after, first, count, &pointer)
	}); err != nil {
		return nil, err
	}
	reader := &Reader{logID: client.logID, ready: make(readySignal, 1), lock: make(chan struct{}, 1)}
	tag := completions.addReceiver(reader.ready)
	reader.handle = newHandle("reader", pointer, func(pointer *C.rwal_reader) {
		C.rwal_close_reader(pointer)
		completions.removeReceiver(tag)
	})
	if err := takeError(C.rwal_watch_reader(pointer, completions.queue, tag)); err != nil {
		reader.handle.close()
		return nil, err
	}
	return reader, nil
}

// Close makes running and later calls fail with ErrClosed.
func (reader *Reader) Close() error {
	reader.handle.close()
	return nil
}

// ReadCommits waits for one or more commits, and returns io.EOF after ReaderOptions.ToLSN. If ctx ends first,
// the error matches ctx.Err(), and the call can be repeated.
func (reader *Reader) ReadCommits(ctx context.Context) ([]Commit, error) {
	select {
	case reader.lock <- struct{}{}:
		defer func() { <-reader.lock }()
	case <-ctx.Done():
		return nil, newContextError(ErrUnavailable, ctx.Err())
	}
	if err := reader.handle.acquire(); err != nil {
		return nil, err
	}
	defer reader.handle.release()
	ticker := time.NewTicker(diagnosisInterval)
	defer ticker.Stop()
	for needsDiagnosis := false; ; {
		contextError := ctx.Err()
		commits, err := reader.takeCommits(needsDiagnosis || contextError != nil)
		switch {
		case len(commits) > 0:
			return commits, nil
		case err != nil && (contextError != nil || (err.Code != ErrUnavailable && err.Code != ErrOverloaded)):
			err.cause = contextError
			return nil, err
		case bool(C.rwal_is_reader_finished(reader.handle.pointer)):
			return nil, io.EOF
		case contextError != nil:
			return nil, newContextError(ErrUnavailable, contextError)
		}
		select {
		case <-reader.ready:
			needsDiagnosis = false
		case <-ticker.C:
			needsDiagnosis = true
		case <-ctx.Done():
		case <-reader.handle.closed:
			return nil, reader.handle.newClosedError()
		}
	}
}

// takeCommits does not wait. With needsDiagnosis, it also fails if no node serves the reader.
func (reader *Reader) takeCommits(needsDiagnosis bool) ([]Commit, *Error) {
	var first *C.rwal_commit
	var count C.size_t
	var result *C.rwal_error
	if needsDiagnosis {
		result = C.rwal_read_commits_r(reader.handle.pointer, 0, &first, &count)
	} else {
		result = C.rwal_poll_commits(reader.handle.pointer, &first, &count)
	}
	if result != nil || count == 0 {
		return nil, takeError(result)
	}
	commits := copyCommits(reader.logID, unsafe.Slice(first, count))
	for index, nanoseconds := range unsafe.Slice(C.rwal_get_commit_times(reader.handle.pointer), count) {
		if nanoseconds != 0 {
			commits[index].Time = time.Unix(0, int64(nanoseconds))
		}
	}
	return commits, nil
}

// copyCommits makes three allocations for all commits.
func copyCommits(logID LogID, sources []C.rwal_commit) []Commit {
	var recordCount, byteCount C.size_t
	for _, source := range sources {
		recordCount += source.record_count
		for _, record := range unsafe.Slice(source.records, source.record_count) {
			byteCount += record.size
		}
	}
	commits, records, data := make([]Commit, len(sources)), make([][]byte, recordCount), make([]byte, byteCount)
	for commitIndex, source := range sources {
		for recordIndex, record := range unsafe.Slice(source.records, source.record_count) {
			copy(data, unsafe.Slice((*byte)(unsafe.Pointer(record.data)), record.size))
			records[recordIndex], data = data[:record.size:record.size], data[record.size:]
		}
		commits[commitIndex].Position = Position{logID, uint64(source.lsn)}
		commits[commitIndex].Records = records[:source.record_count:source.record_count]
		records = records[source.record_count:]
	}
	return commits
}

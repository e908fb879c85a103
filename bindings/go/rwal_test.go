// These tests cover what is specific to Go. RWAL_CONFIG names the configuration of a cluster from `rwal dev`.
package rwal_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"runtime/pprof"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"rwal.example/rwal"
)

const timeout = time.Minute

func expectError(t *testing.T, err error, targets ...error) {
	t.Helper()
	for _, target := range targets {
		if !errors.Is(err, target) {
			t.Errorf("error=%v does not match target=%v", err, target)
		}
	}
}

func expectEqual(t *testing.T, actual, expected any) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("actual=%v, expected=%v", actual, expected)
	}
}

func checkSuccess(err error) {
	if err != nil {
		panic(err)
	}
}

func getValue[Value any](value Value, err error) Value {
	checkSuccess(err)
	return value
}

func getError[Value any](_ Value, err error) error { return err }

func createLog(t *testing.T) (context.Context, *rwal.Client, *rwal.Writer) {
	configPath := os.Getenv("RWAL_CONFIG")
	if configPath == "" {
		t.Skip("RWAL_CONFIG is not set")
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	t.Cleanup(cancel)
	cluster := getValue(rwal.ConnectCluster(ctx, rwal.Options{ConfigPath: configPath, MaxBufferedBytes: 32 << 20}))
	defer cluster.Close()
	client := getValue(cluster.CreateLog(ctx, strings.ToLower(t.Name()), rwal.LogOptions{}))
	writer := getValue(client.OpenWriter(ctx, rwal.WriterOptions{}))
	t.Cleanup(func() { client.Close(); writer.Close() })
	return ctx, client, writer
}

// isProcessStopped is false while threads keep running, which they do until one of them takes the signal.
func isProcessStopped(pid string) bool {
	for _, path := range getValue(filepath.Glob("/proc/" + pid + "/task/*/stat")) {
		if text, _ := os.ReadFile(path); !strings.Contains(string(text), ") T ") {
			return false
		}
	}
	return true
}

func signalNodes(signal syscall.Signal) {
	for _, name := range []string{"n1.pid", "n2.pid", "n3.pid"} {
		path := filepath.Join(filepath.Dir(os.Getenv("RWAL_CONFIG")), name)
		pid := strings.TrimSpace(string(getValue(os.ReadFile(path))))
		checkSuccess(syscall.Kill(getValue(strconv.Atoi(pid)), signal))
		for signal == syscall.SIGSTOP && !isProcessStopped(pid) {
			time.Sleep(time.Millisecond)
		}
	}
}

func stopNodes(t *testing.T) {
	t.Cleanup(func() { signalNodes(syscall.SIGCONT) })
	signalNodes(syscall.SIGSTOP)
}

func runConcurrently(count int, function func(index int)) *sync.WaitGroup {
	var group sync.WaitGroup
	group.Add(count)
	for index := 0; index < count; index++ {
		go func(index int) { defer group.Done(); function(index) }(index)
	}
	return &group
}

func TestEachErrorBelongsToItsCall(t *testing.T) {
	ctx, client, _ := createLog(t)
	runConcurrently(50, func(caller int) {
		for index := 0; index < 400; index++ {
			commitID := fmt.Sprintf("x-%d-%d-x", caller, index)
			if _, err := client.ResolveCommit(ctx, commitID, 0); !strings.Contains(err.Error(), commitID) {
				t.Errorf("commit_id=%s has error=%v", commitID, err)
			}
		}
	}).Wait()
}

func TestCancelledCommitsAreUnknownAndUseNoThread(t *testing.T) {
	ctx, client, writer := createLog(t)
	stopNodes(t)
	threadCount := pprof.Lookup("threadcreate").Count()
	cancellable, cancel := context.WithCancel(ctx)
	commits := make([]*rwal.PendingCommit, 2000)
	for index := range commits {
		commits[index] = writer.SubmitCommit(cancellable, []byte("pending"))
	}
	waiters := runConcurrently(len(commits), func(index int) {
		_, err := commits[index].Wait(cancellable)
		expectError(t, err, rwal.ErrOutcomeUnknown, context.Canceled)
		expectEqual(t, errors.Is(err, rwal.ErrRefused), false)
		expectEqual(t, err.(*rwal.Error).Pending == commits[index], true)
	})
	time.AfterFunc(100*time.Millisecond, cancel)
	expectError(t, getError(client.GetCommitPosition(cancellable)), context.Canceled)
	waiters.Wait()
	expectEqual(t, pprof.Lookup("threadcreate").Count() < threadCount+500, true)
	expectError(t, getError(writer.CommitRecords(cancellable, []byte("unsent"))), rwal.ErrRefused, context.Canceled)
	signalNodes(syscall.SIGCONT)
	for index, commit := range commits {
		expectEqual(t, getValue(commit.Wait(ctx)), rwal.Position{LogID: client.LogID(), LSN: uint64(index + 1)})
	}
}

func TestDoneIsClosedOnlyByTheOutcome(t *testing.T) {
	ctx, _, writer := createLog(t)
	stopNodes(t)
	watched, unwatched := writer.SubmitCommit(ctx, []byte("first")), writer.SubmitCommit(ctx, []byte("second"))
	waiters := runConcurrently(8, func(int) { <-watched.Done() })
	select {
	case <-watched.Done():
		t.Error("Done is closed before the outcome")
	default:
	}
	signalNodes(syscall.SIGCONT)
	waiters.Wait()
	getValue(writer.CommitRecords(ctx, []byte("third")))
	<-unwatched.Done()
	expectEqual(t, getValue(unwatched.Wait(ctx)).LSN, uint64(2))
}

func TestCancellationAtAFullBufferRefusesTheSuccessors(t *testing.T) {
	ctx, client, _ := createLog(t)
	named := getValue(client.OpenWriter(ctx, rwal.WriterOptions{Name: "named"}))
	defer named.Close()
	stopNodes(t)
	cancellable, cancel := context.WithCancel(ctx)
	time.AfterFunc(500*time.Millisecond, cancel)
	var commits []*rwal.PendingCommit
	for len(commits) < 40 {
		commits = append(commits, named.SubmitCommit(cancellable, make([]byte, 1<<20-100)))
	}
	expectError(t, getError(commits[39].Wait(ctx)), rwal.ErrRefused, context.Canceled)
	signalNodes(syscall.SIGCONT)
	expectError(t, getError(named.CommitRecords(ctx, []byte("successor"))), rwal.ErrPredecessorFailed)
}

func TestClosingEndsRunningCalls(t *testing.T) {
	ctx, client, writer := createLog(t)
	reader := getValue(client.OpenReader(ctx, rwal.ReaderOptions{}))
	callers := runConcurrently(12, func(index int) {
		var err error
		for err == nil {
			switch index % 4 {
			case 0:
				_, err = reader.ReadCommits(ctx)
			case 1:
				_, err = writer.CommitRecords(ctx, []byte("loop"))
			case 2:
				_, err = client.GetCommitPosition(ctx)
			case 3:
				_, err = client.WaitForInstanceChange(ctx, "absent", rwal.ActiveInstance{})
			}
		}
		expectError(t, err, rwal.ErrClosed)
	})
	for getValue(client.GetCommitPosition(ctx)).LSN < 20 {
	}
	runConcurrently(2, func(int) { writer.Close(); client.Close(); reader.Close() }).Wait()
	callers.Wait()
}

func TestReaderContinuesAfterItsDeadline(t *testing.T) {
	ctx, client, writer := createLog(t)
	reader := getValue(client.OpenReader(ctx, rwal.ReaderOptions{FromTime: time.Unix(1e9, 5)}))
	defer reader.Close()
	expiring, cancel := context.WithTimeout(ctx, 20*time.Millisecond)
	defer cancel()
	expectError(t, getError(reader.ReadCommits(expiring)), context.DeadlineExceeded)
	records := [][]byte{{0, 255}, {}, []byte("text")}
	position := getValue(writer.CommitRecords(ctx, records...))
	commit := getValue(reader.ReadCommits(ctx))[0]
	expectEqual(t, commit, rwal.Commit{Position: position, Records: records, Time: commit.Time})
	expectEqual(t, commit.Time.IsZero(), false)
}

type listEngine struct {
	sync.Mutex
	records       []string
	savedPosition rwal.Position
}

func (*listEngine) LoadCheckpoint() (rwal.Position, error) { return rwal.Position{}, nil }

func (engine *listEngine) ApplyCommit(commit rwal.Commit) error {
	engine.Lock()
	defer engine.Unlock()
	if string(commit.Records[0]) == "invalid" {
		var missing *listEngine
		return missing.SaveCheckpoint(missing.savedPosition)
	}
	engine.records = append(engine.records, string(commit.Records[0]))
	return nil
}

func (engine *listEngine) SaveCheckpoint(position rwal.Position) error {
	engine.Lock()
	defer engine.Unlock()
	engine.savedPosition = position
	return nil
}

func startHost(client *rwal.Client, engine rwal.Engine, instance string) (*rwal.EngineHost, error) {
	return client.StartEngineHost(engine, rwal.EngineOptions{
		Name: "list", Instance: instance, Address: "at-" + instance, Timeout: timeout, LeaseTimeout: timeout})
}

func TestTakeoverFencesTheActiveHost(t *testing.T) {
	ctx, client, _ := createLog(t)
	var engine listEngine
	first, second := getValue(startHost(client, &listEngine{}, "a")), getValue(startHost(client, &engine, "b"))
	defer first.Close()
	checkSuccess(first.TakeOver())
	getValue(first.CommitRecords(ctx, []byte("1")))
	expectError(t, second.CheckActive(), rwal.ErrUnavailable)
	checkSuccess(second.TakeOver())
	loop := runConcurrently(1, func(int) { expectError(t, second.KeepActive(ctx), rwal.ErrClosed) })
	for active := (rwal.ActiveInstance{}); active.Address != "at-b"; {
		active = getValue(client.WaitForInstanceChange(ctx, "list", active))
	}
	expectError(t, first.ConfirmRead(ctx), rwal.ErrWriterFenced)
	expectError(t, getError(first.CommitRecords(ctx, []byte("lost"))), rwal.ErrRefused, rwal.ErrWriterFenced)
	position := getValue(second.CommitRecords(ctx, []byte("2")))
	checkSuccess(second.ConfirmRead(ctx))
	expectEqual(t, getValue(second.GetPosition()), position)
	checkSuccess(second.Close())
	loop.Wait()
	engine.Lock()
	defer engine.Unlock()
	expectEqual(t, engine.records, []string{"1", "2"})
	expectEqual(t, engine.savedPosition, position)
}

func TestPanicOfAnEngineEndsItsHost(t *testing.T) {
	ctx, client, _ := createLog(t)
	host := getValue(startHost(client, &listEngine{}, "a"))
	defer host.Close()
	checkSuccess(host.TakeOver())
	// The commit is in the log, so its error must not be a refusal.
	_, err := host.CommitRecords(ctx, []byte("invalid"))
	expectEqual(t, errors.Is(err, rwal.ErrRefused), false)
	err = host.KeepActive(ctx)
	expectError(t, err, rwal.ErrIO)
	expectEqual(t, strings.Contains(err.Error(), "nil pointer dereference"), true)
}

// Load is the Go load generator of benchmarks/cases/bindings.py. Usage: load CONFIG LOG_COUNT RATE COMMIT_COUNT.
package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"log"
	"os"
	"sort"
	"strconv"
	"sync"
	"syscall"
	"time"

	"rwal.example/rwal"
)

const recordCount, recordBytes = 5, 150

// maxQueueLength limits the pending commits of one log, as does one second of its rate, because each garbage
// collection scans the whole capacity of the queues. A wait for a full queue counts as latency.
const maxQueueLength = 1 << 16

func getValue[Value any](value Value, err error) Value {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

// submitCommits returns the latency of each commit in seconds, from its scheduled time.
func submitCommits(ctx context.Context, logs []*rwal.Client, rate, commitCount int) []float64 {
	latencies := make([]float64, commitCount)
	var startTime time.Time
	getDelay := func(index int) float64 { return time.Since(startTime).Seconds() - float64(index)/float64(rate) }
	var writers []*rwal.Writer
	var queues []chan *rwal.PendingCommit
	var collectors sync.WaitGroup
	queueLength := rate / len(logs)
	if queueLength > maxQueueLength {
		queueLength = maxQueueLength
	}
	for logIndex, client := range logs {
		queue := make(chan *rwal.PendingCommit, queueLength)
		writers, queues = append(writers, getValue(client.OpenWriter(ctx, rwal.WriterOptions{}))), append(queues, queue)
		collectors.Add(1)
		go func(index int) {
			defer collectors.Done()
			for ; index < commitCount; index += len(logs) {
				getValue((<-queue).Wait(ctx))
				latencies[index] = getDelay(index)
			}
		}(logIndex)
	}
	record := make([]byte, recordBytes)
	startTime = time.Now()
	for index := range latencies {
		for getDelay(index) < 0 {
			// An idle Go runtime rounds time.Sleep up to a millisecond.
			_ = syscall.Nanosleep(&syscall.Timespec{Nsec: 20_000}, nil)
		}
		binary.LittleEndian.PutUint64(record, uint64(index))
		queues[index%len(logs)] <- writers[index%len(logs)].SubmitCommit(ctx, record, record, record, record, record)
	}
	collectors.Wait()
	return latencies
}

func verifyLogs(ctx context.Context, logs []*rwal.Client, commitCount int) {
	for index, client := range logs {
		end := getValue(client.GetCommitPosition(ctx))
		reader := getValue(client.OpenReader(ctx, rwal.ReaderOptions{ToLSN: &end.LSN}))
		for commits, err := reader.ReadCommits(ctx); err != io.EOF; commits, err = reader.ReadCommits(ctx) {
			for _, commit := range getValue(commits, err) {
				for _, record := range commit.Records {
					if len(commit.Records) != recordCount || len(record) != recordBytes ||
						binary.LittleEndian.Uint64(record) != uint64(index) {
						log.Fatalf("unexpected commit at index=%d", index)
					}
				}
				index += len(logs)
			}
		}
		reader.Close()
		if index/len(logs) != commitCount/len(logs) {
			log.Fatalf("a log ends before index=%d", index)
		}
	}
}

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Minute)
	defer cancel()
	cluster := getValue(rwal.ConnectCluster(ctx, rwal.Options{ConfigPath: os.Args[1]}))
	logs := make([]*rwal.Client, getValue(strconv.Atoi(os.Args[2])))
	for index := range logs {
		logs[index] = getValue(cluster.OpenLog(ctx, fmt.Sprint("log-", index+1)))
	}
	rate, commitCount := getValue(strconv.Atoi(os.Args[3])), getValue(strconv.Atoi(os.Args[4]))
	latencies := submitCommits(ctx, logs, rate, commitCount)
	commitSeconds := float64(commitCount)/float64(rate) + latencies[commitCount-1]
	readTime := time.Now()
	verifyLogs(ctx, logs, commitCount)
	readSeconds := time.Since(readTime).Seconds()
	measured := latencies[commitCount/4:]
	sort.Float64s(measured)
	fmt.Println(commitSeconds, measured[len(measured)/2], measured[len(measured)*99/100], readSeconds)
}

// Conformance executes the commands of tests/bindings/python_driver.py.
package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sort"
	"strconv"
	"strings"
	"time"

	"rwal.example/rwal"
)

type driver struct {
	cluster *rwal.Cluster
	client  *rwal.Client
	writers map[string]*rwal.Writer
}

func parseNumber(text string) uint64 {
	number, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		panic(err)
	}
	return number
}

func parsePosition(text string) rwal.Position {
	logIDText, lsnText, _ := strings.Cut(text, ":")
	logID, err := rwal.ParseLogID(logIDText)
	if err != nil {
		panic(err)
	}
	return rwal.Position{LogID: logID, LSN: parseNumber(lsnText)}
}

func formatPosition(position rwal.Position) string {
	return fmt.Sprintf("%s:%d", position.LogID, position.LSN)
}

func formatOutcome(position rwal.Position, err error) string {
	var details *rwal.Error
	switch {
	case !errors.As(err, &details):
		return "confirmed " + formatPosition(position)
	case errors.Is(err, rwal.ErrRefused):
		return "refused " + details.Code.Error()
	case errors.Is(err, rwal.ErrOutcomeUnknown):
		return "unknown " + details.CommitID
	default:
		return "error " + details.Code.Error()
	}
}

func (d *driver) readCommits(ctx context.Context, after rwal.Position, toLSN uint64) (string, error) {
	reader, err := d.client.OpenReader(ctx, rwal.ReaderOptions{After: &after, ToLSN: &toLSN})
	if err != nil {
		return "", err
	}
	defer reader.Close()
	var texts []string
	for {
		commits, err := reader.ReadCommits(ctx)
		if err == io.EOF {
			return strings.Join(texts, ","), nil
		} else if err != nil {
			return "", err
		}
		for _, commit := range commits {
			texts = append(texts, formatPosition(commit.Position)+"="+string(bytes.Join(commit.Records, []byte("+"))))
		}
	}
}

func (d *driver) execute(ctx context.Context, command string, arguments []string) (answer string, err error) {
	var texts []string
	switch command {
	case "connect":
		paths := append(arguments, "", "", "")
		d.cluster, err = rwal.ConnectCluster(ctx,
			rwal.Options{ConfigPath: paths[0], TLSCAFile: paths[1], TLSCertificateFile: paths[2], TLSKeyFile: paths[3]})
	case "create", "open":
		var client *rwal.Client
		if command == "open" {
			client, err = d.cluster.OpenLog(ctx, arguments[0])
		} else {
			client, err = d.cluster.CreateLog(ctx, arguments[0], rwal.LogOptions{LogBudget: parseNumber(arguments[1])})
		}
		if err == nil {
			d.client = client
		}
	case "logs":
		logs, err := d.cluster.ListLogs(ctx)
		for _, log := range logs {
			texts = append(texts, fmt.Sprintf("%s=%s/%d", log.Name, log.LogID, len(log.Replicas)))
		}
		return strings.Join(texts, ","), err
	case "writer":
		d.writers[arguments[0]], err = d.client.OpenWriter(ctx, rwal.WriterOptions{Name: arguments[1]})
	case "close":
		err = d.writers[arguments[0]].Close()
	case "commit":
		var records [][]byte
		for _, record := range arguments[1:] {
			records = append(records, []byte(record))
		}
		return formatOutcome(d.writers[arguments[0]].CommitRecords(ctx, records...)), nil
	case "pipeline":
		var commits []*rwal.PendingCommit
		for _, record := range arguments[1:] {
			commits = append(commits, d.writers[arguments[0]].SubmitCommit(ctx, []byte(record)))
		}
		for _, commit := range commits {
			texts = append(texts, formatOutcome(commit.Wait(ctx)))
		}
		return strings.Join(texts, ","), nil
	case "reset":
		position, err := d.writers[arguments[0]].Reset(ctx)
		return formatPosition(position), err
	case "resolve":
		return formatOutcome(d.client.ResolveCommit(ctx, arguments[0], parsePosition(arguments[1]).LogID)), nil
	case "end":
		position, err := d.client.GetCommitPosition(ctx)
		return formatPosition(position), err
	case "check":
		err = d.client.CheckPosition(ctx, parsePosition(arguments[0]))
	case "read":
		return d.readCommits(ctx, parsePosition(arguments[0]), parseNumber(arguments[1]))
	case "checkpoint":
		err = d.client.AdvanceCheckpoint(ctx, arguments[0], parsePosition(arguments[1]))
	case "writer-checkpoint":
		err = d.writers[arguments[0]].AdvanceCheckpoint(ctx, arguments[1], parsePosition(arguments[2]))
	case "remove":
		err = d.client.RemoveConsumer(ctx, arguments[0])
	case "consumers":
		consumers, err := d.client.ListConsumers(ctx)
		for name, position := range consumers {
			texts = append(texts, name+"="+formatPosition(position))
		}
		sort.Strings(texts)
		return strings.Join(texts, ","), err
	case "active":
		active, err := d.client.GetActiveInstance(ctx, arguments[0])
		if active == (rwal.ActiveInstance{}) {
			return "none", err
		}
		return active.Instance + "@" + active.Address, err
	default:
		panic("unknown command=" + command)
	}
	return "ok", err
}

func main() {
	d := driver{writers: map[string]*rwal.Writer{}}
	input := bufio.NewScanner(os.Stdin)
	input.Buffer(nil, 1<<30)
	for input.Scan() {
		fields := strings.Split(input.Text(), "\t")
		ctx, cancel := context.WithTimeout(context.Background(), time.Duration(parseNumber(fields[1]))*time.Millisecond)
		answer, err := d.execute(ctx, fields[0], fields[2:])
		cancel()
		if err != nil {
			answer = "error " + err.(*rwal.Error).Code.Error()
		}
		fmt.Println(answer)
	}
}

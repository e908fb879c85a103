// Ledger keeps ten accounts. Usage: ledger CONFIG LOG INSTANCE.
//
// It serves lines on a loopback port, which discovery returns: "balances", and
// "transfer CLIENT SEQUENCE FROM TO AMOUNT". A client repeats a transfer, with the same sequence number, until
// the answer is "ok" or "rejected".
package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"net"
	"os"
	"strings"
	"sync"
	"time"

	"rwal.example/rwal"
)

const timeout = 30 * time.Second

type transfer struct {
	client             string
	sequence, from, to uint64
	amount             uint32
}

func parseTransfer(line string) (parsed transfer, err error) {
	_, err = fmt.Sscanf(line, "transfer %s %d %d %d %d",
		&parsed.client, &parsed.sequence, &parsed.from, &parsed.to, &parsed.amount)
	if err != nil || parsed.from > 9 || parsed.to > 9 || strings.ToValidUTF8(line, "") != line {
		return parsed, fmt.Errorf("line=%q is invalid, expected \"transfer CLIENT SEQUENCE FROM TO AMOUNT\"", line)
	}
	return parsed, nil
}

type receipt struct {
	Sequence uint64
	Result   string
}

// ledger implements rwal.Engine. Its exported fields are its checkpoint.
type ledger struct {
	Position rwal.Position
	Balances [10]uint64
	Receipts map[string]receipt

	mutex          sync.Mutex
	checkpointPath string
}

func (l *ledger) LoadCheckpoint() (rwal.Position, error) {
	data, err := os.ReadFile(l.checkpointPath)
	if errors.Is(err, os.ErrNotExist) {
		return rwal.Position{}, nil
	}
	if err == nil {
		err = json.Unmarshal(data, l)
	}
	return l.Position, err
}

// ApplyCommit makes the same decision in every instance, because it depends only on the log.
func (l *ledger) ApplyCommit(commit rwal.Commit) error {
	request, err := parseTransfer(string(commit.Records[0]))
	if err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if previous, exists := l.Receipts[request.client]; !exists || request.sequence > previous.Sequence {
		result := "rejected"
		if amount := uint64(request.amount); l.Balances[request.from] >= amount {
			l.Balances[request.from] -= amount
			l.Balances[request.to] += amount
			result = "ok"
		}
		l.Receipts[request.client] = receipt{request.sequence, result}
	}
	l.Position = commit.Position
	return nil
}

func (l *ledger) SaveCheckpoint(rwal.Position) error {
	l.mutex.Lock()
	data, err := json.Marshal(l)
	l.mutex.Unlock()
	temporaryPath := l.checkpointPath + ".new"
	if err == nil {
		err = os.WriteFile(temporaryPath, data, 0o600)
	}
	if err == nil {
		err = syncPath(temporaryPath)
	}
	if err == nil {
		err = os.Rename(temporaryPath, l.checkpointPath)
	}
	if err == nil {
		err = syncPath(".")
	}
	return err
}

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return file.Sync()
}

func (l *ledger) handleRequest(ctx context.Context, host *rwal.EngineHost, line string) (string, error) {
	if err := host.CheckActive(); err != nil {
		return "", err
	}
	if line == "balances" {
		err := host.ConfirmRead(ctx)
		l.mutex.Lock()
		defer l.mutex.Unlock()
		return strings.Trim(fmt.Sprint(l.Balances), "[]"), err
	}
	request, err := parseTransfer(line)
	if err == nil {
		_, err = host.CommitRecords(ctx, []byte(line))
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err == nil && l.Receipts[request.client].Sequence != request.sequence {
		err = errors.New("the client has sent a later transfer")
	}
	return l.Receipts[request.client].Result, err
}

func (l *ledger) serveConnection(host *rwal.EngineHost, connection net.Conn) {
	defer connection.Close()
	for input := bufio.NewScanner(connection); input.Scan(); {
		answer, err := l.handleRequest(context.Background(), host, input.Text())
		if err != nil {
			answer = "error " + err.Error()
		}
		fmt.Fprintln(connection, answer)
	}
}

func runInstance(configPath, logName, instance string) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	client, err := rwal.ConnectClient(ctx, rwal.Options{ConfigPath: configPath, LogName: logName})
	if err != nil {
		return err
	}
	defer client.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	defer listener.Close()
	engine := &ledger{Receipts: map[string]receipt{}, checkpointPath: instance + ".checkpoint"}
	for index := range engine.Balances {
		engine.Balances[index] = 1000
	}
	host, err := client.StartEngineHost(engine,
		rwal.EngineOptions{Name: "ledger", Instance: instance, Address: listener.Addr().String(), Timeout: timeout})
	if err != nil {
		return err
	}
	defer host.Close()
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go engine.serveConnection(host, connection)
		}
	}()
	fmt.Println("following")
	if err := host.FollowLog(context.Background()); err != nil {
		return err
	}
	fmt.Println("active")
	return host.KeepActive(context.Background())
}

func main() {
	if len(os.Args) != 4 {
		log.Fatal("usage: ledger CONFIG LOG INSTANCE")
	}
	log.Fatal(runInstance(os.Args[1], os.Args[2], os.Args[3]))
}

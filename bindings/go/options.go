package rwal

// #include <rwal/rwal.h>
import "C"

import (
	"fmt"
	"reflect"
	"time"
)

// Options configures a connection. A zero field has its default, or its value in the file at ConfigPath.
type Options struct {
	// ConfigPath is the path of a cluster configuration file.
	ConfigPath string `rwal:"config_path"`
	// Servers holds HOST:PORT of one or more nodes.
	Servers []string `rwal:"server"`
	// The paths of the PEM files for mutual TLS.
	TLSCAFile          string `rwal:"tls_ca_file"`
	TLSCertificateFile string `rwal:"tls_certificate_file"`
	TLSKeyFile         string `rwal:"tls_key_file"`
	// DenyListFile lists the revoked certificates of nodes.
	DenyListFile string `rwal:"deny_list_file"`
	// LogName selects the log of ConnectClient.
	LogName string `rwal:"log_name"`
	// ThreadCount is the number of network threads. The default is 1.
	ThreadCount int `rwal:"thread_count"`
	// MaxBufferedBytes limits the commits that have no outcome yet. The default is 256 MiB.
	MaxBufferedBytes     int           `rwal:"max_buffered_bytes"`
	ConnectionsPerThread int           `rwal:"connections_per_thread"`
	CoalescingInterval   time.Duration `rwal:"coalescing_interval"`
	PollDuration         time.Duration `rwal:"poll_duration"`
}

// LogOptions configures a new log.
type LogOptions struct {
	// LogBudget limits the bytes of each replica. The default is the setting of the nodes.
	LogBudget   uint64 `rwal:"log_budget"`
	PrimaryRack string `rwal:"primary_rack"`
}

// WriterOptions configures a writer. The zero value opens an anonymous one.
type WriterOptions struct {
	// Name fences the previous writer with this name.
	Name string `rwal:"name"`
	// RefusesWhenBufferFull makes a full buffer refuse a commit with ErrOverloaded at once.
	RefusesWhenBufferFull bool `rwal:"refuses_when_buffer_full"`
	// ProgressTimeout is the time after the last confirmation within which no buffered commit expires.
	ProgressTimeout time.Duration `rwal:"progress_timeout"`
}

// ReaderOptions configures a reader. The zero value starts at the first retained commit and follows the tail.
type ReaderOptions struct {
	// After is the position of the last commit that the caller has applied.
	After *Position
	// FromTime starts at the first commit with this time or a later one. It excludes After.
	FromTime time.Time `rwal:"from_time"`
	// ToLSN is the last lsn to return.
	ToLSN *uint64 `rwal:"to_lsn"`
	// Node is the only node to read from.
	Node string `rwal:"node"`
}

// EngineOptions configures an EngineHost. Name and Instance are required.
type EngineOptions struct {
	// Name is shared by all instances of the engine.
	Name string `rwal:"name"`
	// Instance identifies this instance's durable state, also across restarts.
	Instance string `rwal:"instance"`
	// Address is what Client.GetActiveInstance returns while this instance is active.
	Address string `rwal:"address"`
	// Timeout applies to each commit and request of the host.
	Timeout time.Duration `rwal:"timeout"`
	// LeaseTimeout is the time without KeepActive after which a following instance takes over.
	LeaseTimeout       time.Duration `rwal:"lease_timeout"`
	CheckpointInterval time.Duration `rwal:"checkpoint_interval"`
	// EvictionTimeout removes the consumer of another instance that stalls this long while the log fills.
	EvictionTimeout time.Duration `rwal:"eviction_timeout"`
	// IsNewEngine lets an empty state start on a trimmed log.
	IsNewEngine bool `rwal:"is_new_engine"`
	// CommitPrefix selects the commits whose first record starts with it. Prefer one log for each engine.
	CommitPrefix string `rwal:"commit_prefix"`
	// PreviousCommitPrefix is the prefix that the log has recorded, in order to change it.
	PreviousCommitPrefix *string `rwal:"previous_commit_prefix"`
	// OnWarning receives the failures that the host retries. The default writes them to standard error.
	OnWarning func(message string)
}

// addOptions converts the tagged fields of options that are not zero. librwal validates the values.
func (a *arguments) addOptions(options any) (*C.rwal_option, C.size_t) {
	fields := reflect.ValueOf(options)
	for index := 0; index < fields.NumField(); index++ {
		name := fields.Type().Field(index).Tag.Get("rwal")
		if name == "" || fields.Field(index).IsZero() {
			continue
		}
		for _, text := range formatOption(reflect.Indirect(fields.Field(index)).Interface()) {
			a.options = append(a.options, C.rwal_option{name: a.addText("name", name), value: a.addText(name, text)})
		}
	}
	return getFirstElement(a.options), C.size_t(len(a.options))
}

func formatOption(value any) []string {
	switch typed := value.(type) {
	case []string:
		return typed
	case time.Duration:
		return []string{fmt.Sprintf("%dns", typed.Nanoseconds())}
	case time.Time:
		return []string{typed.UTC().Format(time.RFC3339Nano)}
	default:
		return []string{fmt.Sprint(value)}
	}
}

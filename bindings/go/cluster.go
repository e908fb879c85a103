package rwal

// #include <rwal/rwal.h>
import "C"

import (
	"context"
	"time"
	"unsafe"
)

const defaultCreateTimeout = 30 * time.Second

// Cluster is a connection to all logs of a cluster. Its clients share its threads, connections and buffer,
// and may outlive it. It is safe for concurrent use.
type Cluster struct {
	handle *handle[*C.rwal_cluster]
}

// ConnectCluster returns once one node has answered.
func ConnectCluster(ctx context.Context, options Options) (*Cluster, error) {
	if err := startDispatcher(); err != nil {
		return nil, err
	}
	var pointer *C.rwal_cluster
	call := request{discard: func() { C.rwal_close_cluster(pointer) }}
	first, count := call.addOptions(options)
	if err := call.run(ctx, func(timeout C.int64_t) *Error {
		return takeError(C.rwal_connect_cluster(nil, first, count, timeout, &pointer))
	}); err != nil {
		return nil, err
	}
	return &Cluster{newHandle("cluster", pointer, func(p *C.rwal_cluster) { C.rwal_close_cluster(p) })}, nil
}

// Close makes later calls fail with ErrClosed. Running calls continue.
func (cluster *Cluster) Close() error {
	cluster.handle.close()
	return nil
}

// OpenLog fails with ErrNotFound if the cluster has no such log that the certificate covers.
func (cluster *Cluster) OpenLog(ctx context.Context, logName string) (*Client, error) {
	var call request
	name := call.addText("logName", logName)
	return openClient(ctx, &call, func(timeout C.int64_t, client **C.rwal_client) *Error {
		return cluster.handle.use(func(pointer *C.rwal_cluster) *C.rwal_error {
			return C.rwal_open_log(pointer, name, timeout, client)
		})
	})
}

// CreateLog creates and opens a log, and returns once it is writable. It can be repeated with the same
// options. Its default timeout is 30 s.
func (cluster *Cluster) CreateLog(ctx context.Context, logName string, options LogOptions) (*Client, error) {
	ctx, cancel := context.WithDeadline(ctx, getDeadline(ctx, defaultCreateTimeout))
	defer cancel()
	var call request
	name := call.addText("logName", logName)
	first, count := call.addOptions(options)
	return openClient(ctx, &call, func(timeout C.int64_t, client **C.rwal_client) *Error {
		return cluster.handle.use(func(pointer *C.rwal_cluster) *C.rwal_error {
			return C.rwal_create_log(pointer, name, first, count, timeout, client)
		})
	})
}

// ListLogs returns the logs that the certificate covers, ordered by name.
func (cluster *Cluster) ListLogs(ctx context.Context) ([]LogInfo, error) {
	var list *C.rwal_log_list
	call := request{discard: func() { C.rwal_free_log_list(list) }}
	if err := runRequest(ctx, cluster.handle, &call, func(pointer *C.rwal_cluster, timeout C.int64_t) *C.rwal_error {
		return C.rwal_list_logs(pointer, timeout, &list)
	}); err != nil {
		return nil, err
	}
	defer call.discard()
	var logs []LogInfo
	for _, source := range unsafe.Slice(list.logs, list.log_count) {
		log := LogInfo{Name: C.GoString(source.log_name), LogID: LogID(source.log_id)}
		for _, replica := range unsafe.Slice(source.replicas, source.replica_count) {
			log.Replicas = append(log.Replicas, C.GoString(replica))
		}
		logs = append(logs, log)
	}
	return logs, nil
}

// Package rwal is the client of the rwal replicated write-ahead log. It binds librwal, which implements
// retries, failover and takeover.
//
// The deadline of a call's context is its timeout. Without one, a request has DefaultTimeout, and the calls
// that wait for an event (ReadCommits, WaitForInstanceChange, FollowLog) have none.
package rwal

import (
	"fmt"
	"strconv"
	"time"
)

// DefaultTimeout applies to a request whose context has no deadline.
const DefaultTimeout = 3 * time.Second

// LogID identifies one branch of a log. A recovery or a restore starts a new branch, which reuses lsns.
type LogID uint64

// String returns the 16 hexadecimal digits that the rwal command accepts.
func (id LogID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// ParseLogID is the inverse of LogID.String.
func ParseLogID(text string) (LogID, error) {
	value, err := strconv.ParseUint(text, 16, 64)
	if err != nil || len(text) != 16 {
		return 0, newError(ErrInvalidArgument, "log_id=%q is invalid, expected 16 hexadecimal digits", text)
	}
	return LogID(value), nil
}

// Position identifies a commit. The zero value precedes the first commit of every log.
type Position struct {
	LogID LogID
	LSN   uint64
}

// Commit is an atomic group of records. Its memory belongs to the receiver.
type Commit struct {
	Position Position
	Records  [][]byte
	// Time is when the primary ordered the commit. It is zero for an Engine, and for data of release 0.1.
	Time time.Time
}

// ActiveInstance is the instance of an engine that can commit. The zero value means that there is none.
type ActiveInstance struct {
	Instance string
	Address  string
	// TakeoverID differs for each takeover.
	TakeoverID uint64
}

// LogInfo describes one log of a cluster.
type LogInfo struct {
	Name  string
	LogID LogID
	// Replicas holds the names of their nodes.
	Replicas []string
}

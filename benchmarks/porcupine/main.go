// Checks a history of `rwal-wallet bench --history` on standard input with Porcupine.
//
// Exit status: 0 linearizable, 1 not linearizable or undecided, 2 invalid input.
package main

import (
	"bufio"
	"errors"
	"flag"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/anishathalye/porcupine"
)

const declinedResult = -1

// A request and its recorded result.
type request struct {
	change    int64 // Negative for a bet, and zero for a read.
	result    int64
	hasResult bool
}

// The state is one player's balance. Linearizability is local, so each player is checked separately.
var balanceModel = porcupine.Model{
	Init: func() any { return int64(0) },
	Step: func(state, input, _ any) (bool, any) { return applyRequest(state.(int64), input.(request)) },
}

// applyRequest returns whether the recorded result is legal at balance, and the next balance.
func applyRequest(balance int64, request request) (bool, int64) {
	if balance+request.change < 0 {
		return !request.hasResult || request.result == declinedResult, balance
	}
	return !request.hasResult || request.result == balance+request.change, balance + request.change
}

func isReadOnly(request request) bool {
	return request.change == 0 || (request.hasResult && request.result == declinedResult)
}

// parseHistory returns the operations by player. One that failed may take effect at any later time.
func parseHistory(reader io.Reader) (map[int][]porcupine.Operation, error) {
	signs := map[string]int64{"read": 0, "bet": -1, "deposit": 1, "payout": 1}
	histories := map[int][]porcupine.Operation{}
	scanner := bufio.NewScanner(reader)
	for scanner.Scan() {
		var operation porcupine.Operation
		var player int
		var amount int64
		var kind, resultText string
		_, err := fmt.Sscan(scanner.Text(), &operation.Call, &operation.Return, &player, &kind, &amount, &resultText)
		sign, isKnownKind := signs[kind]
		if err != nil || !isKnownKind || operation.Return < operation.Call {
			return nil, fmt.Errorf("line=%q is invalid, expected CALL_TIME RETURN_TIME PLAYER KIND AMOUNT RESULT",
				scanner.Text())
		}
		result, err := strconv.ParseInt(resultText, 10, 64)
		if err != nil {
			operation.Return = math.MaxInt64
		}
		operation.Input = request{change: sign * amount, result: result, hasResult: err == nil}
		histories[player] = append(histories[player], operation)
	}
	if len(histories) == 0 {
		return nil, errors.Join(errors.New("the history is empty"), scanner.Err())
	}
	return histories, scanner.Err()
}

// normalizeTimes replaces times by ranks, and preserves which operations precede which. Calls without a
// return between them get one rank, and so do returns without a call between them. Porcupine tries calls in
// time order, so read-only ones come first within a rank: ordering those early excludes no linearization.
func normalizeTimes(history []porcupine.Operation) {
	var callTimes []int64
	for _, operation := range history {
		callTimes = append(callTimes, operation.Call)
	}
	slices.Sort(callTimes)
	// A rank ends with the last call before each return.
	var rankEndTimes []int64
	for index := range history {
		callIndex, isEqual := slices.BinarySearch(callTimes, history[index].Return)
		if !isEqual {
			history[index].Return = callTimes[callIndex-1]
		}
		rankEndTimes = append(rankEndTimes, history[index].Return)
	}
	slices.Sort(rankEndTimes)
	for index, operation := range history {
		callRank, _ := slices.BinarySearch(rankEndTimes, operation.Call)
		returnRank, _ := slices.BinarySearch(rankEndTimes, operation.Return)
		history[index].Call, history[index].Return = 3*int64(callRank), 3*int64(returnRank)+2
		if !isReadOnly(operation.Input.(request)) {
			history[index].Call++
		}
	}
}

// isImpliedBy returns true if the read-only operation is legal directly before or after witness, in every
// linearization of the other operations.
func isImpliedBy(operation, witness porcupine.Operation) bool {
	if witness.Call < operation.Call || witness.Return > operation.Return {
		return false
	}
	own, other := operation.Input.(request), witness.Input.(request)
	if !other.hasResult {
		return false
	}
	if other.result == declinedResult {
		return own.result == declinedResult && own.change <= other.change
	}
	isLegalBefore, _ := applyRequest(other.result-other.change, own)
	isLegalAfter, _ := applyRequest(other.result, own)
	return isLegalBefore || isLegalAfter
}

// removeImpliedOperations returns a history that is linearizable exactly if history is. Requests overlap
// during an outage, and Porcupine would visit each subset of the read-only ones when it backtracks.
func removeImpliedOperations(history []porcupine.Operation) []porcupine.Operation {
	var retained []porcupine.Operation
	for index, operation := range history {
		isWitness := func(witness porcupine.Operation) bool { return isImpliedBy(operation, witness) }
		if !isReadOnly(operation.Input.(request)) ||
			!(slices.ContainsFunc(history[index+1:], isWitness) || slices.ContainsFunc(retained, isWitness)) {
			retained = append(retained, operation)
		}
	}
	return retained
}

func main() {
	timeout := flag.Duration("timeout", 10*time.Second, "timeout of the check of one player")
	flag.Parse()
	histories, err := parseHistory(os.Stdin)
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(2)
	}
	playersByResult := map[porcupine.CheckResult][]int{}
	operationCount, checkedCount := 0, 0
	for player, history := range histories {
		normalizeTimes(history)
		retained := removeImpliedOperations(history)
		operationCount += len(history)
		checkedCount += len(retained)
		result := porcupine.CheckOperationsTimeout(balanceModel, retained, *timeout)
		playersByResult[result] = append(playersByResult[result], player)
	}
	for _, players := range playersByResult {
		slices.Sort(players)
	}
	fmt.Printf("operation_count=%d implied_count=%d linearizable_player_count=%d ", operationCount,
		operationCount-checkedCount, len(playersByResult[porcupine.Ok]))
	fmt.Printf("violating_players=%v undecided_players=%v\n", playersByResult[porcupine.Illegal],
		playersByResult[porcupine.Unknown])
	if len(playersByResult[porcupine.Ok]) != len(histories) {
		os.Exit(1)
	}
}

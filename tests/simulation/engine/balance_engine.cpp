#include "simulation/engine/balance_engine.h"

#include <algorithm>
#include <bit>

#include "client/runtime/admin_client.h"

namespace rwal::simulation {

using ChangeBytes = std::array<char, sizeof(BalanceChange)>;

void EngineContext::submit_change(WriterSession& writer, CommitKey key, const BalanceChange& change,
                                  TimePoint now, OutcomeCallback callback) {
  checker.record_submission(key, change);
  const auto bytes = std::bit_cast<ChangeBytes>(change);
  writer.get_buffer().submit_commit(
      std::array<Record, 3>{tag, encode_commit_key(key), {bytes.data(), bytes.size()}}, now,
      now + core_options.timeout, /*may_block=*/false, std::move(callback));
}

EngineCheckpoint EngineContext::find_newest_checkpoint() const {
  return std::ranges::max_element(checkpoints, {}, [](const auto& entry) { return entry.second.lsn; })
      ->second;
}

BalanceEngine::BalanceEngine(World& world, EngineContext& context, const Options& options)
    : HostProcess(world, options, context.checkpoints[options.consumer].lsn),
      context_(context),
      checkpoint_(context.checkpoints[options.consumer]),
      state_(checkpoint_.state),
      state_lsn_(checkpoint_.lsn),
      visible_balances_(state_.balances),
      checkpoint_policy_(options.consumer, world.random.draw_duration(50ms, 400ms), world.get_time()) {
  get_host_core().start_following();
}

Duration BalanceEngine::run_step() {
  run_checkpointer();
  if (has_consumer_) run_host();
  Random& random = get_world().random;
  if (get_host_core().is_active() && !is_engine_blocked() && context_.is_load_enabled &&
      random.draw_bool(0.15)) {
    for (uint64_t count = random.draw_magnitude(1, kAccountCount); count > 0; --count) start_transaction();
  }
  if (get_host_core().is_active() && context_.is_load_enabled && random.draw_bool(0.15)) start_read();
  transactions_.remove_if(
      [](const Transaction& transaction) { return transaction.phase == Transaction::Phase::kFinished; });
  for (Transaction& transaction : transactions_) {
    if (transaction.phase == Transaction::Phase::kWaiting) advance_transaction(transaction);
  }
  deliver_reads();
  return random.draw_duration(500us, 10ms);
}

void BalanceEngine::apply_commit(Lsn lsn, std::span<const Record> records) {
  require(visible_balances_ == state_.balances,
          "engine_order: lsn={} is applied on top of unconfirmed changes", lsn);
  ChangeBytes bytes{};
  if (records.front() == context_.tag) records.back().copy(bytes.data(), bytes.size());
  state_.apply_change(lsn, std::bit_cast<BalanceChange>(bytes));
  visible_balances_ = state_.balances;
  ++apply_count_;
  check_position(lsn);
}

void BalanceEngine::deliver_result(const HostCore::Delivery& delivery) {
  Transaction& transaction = *static_cast<Transaction*>(delivery.ticket);
  const bool is_pipelined = context_.core_options.is_pipelined;
  if (delivery.result) {
    require(!is_pipelined || transaction.apply_count == apply_count_,
            "engine_order: lsn={} was executed before a commit with a lower lsn", *delivery.result);
    state_.apply_change(*delivery.result, transaction.change);
    if (!is_pipelined) visible_balances_ = state_.balances;
    check_position(*delivery.result);
  }
  if (is_pipelined) return finish_transaction(transaction, delivery.result);
  transaction.call.handle_delivery(delivery.result, get_time());
  transaction.phase = Transaction::Phase::kWaiting;
  if (transaction.call.is_finished()) finish_transaction(transaction, transaction.call.get_result());
}

void BalanceEngine::handle_takeover(TimePoint start_time) {
  takeover_end_time_ = get_time();
  context_.takeover_start_time = std::max(context_.takeover_start_time, start_time);
}

void BalanceEngine::check_position(Lsn lsn) {
  context_.checker.check_state(lsn, state_);
  state_lsn_ = lsn;
}

void BalanceEngine::start_transaction() {
  const uint64_t account = get_world().random.draw_index(kAccountCount);
  const BalanceChange change{account, visible_balances_.at(account),
                             get_world().random.draw_integer(1, 1000)};
  if (context_.core_options.is_pipelined) {
    visible_balances_.at(account) += change.amount;
  } else if (std::ranges::any_of(transactions_,
                                 [&](const Transaction& other) { return other.change.account == account; })) {
    return;
  }
  transactions_.push_back({change, get_time(), apply_count_, {get_time(), context_.core_options.timeout}});
  advance_transaction(transactions_.back());
}

void BalanceEngine::advance_transaction(Transaction& transaction) {
  const std::array<Record, 1> records{context_.tag};
  if (context_.core_options.is_pipelined) {
    const Result<void> admitted = get_host_core().admit_commit(records);
    return admitted ? submit_transaction(transaction)
                    : finish_transaction(transaction, make_error(admitted.error()));
  }
  switch (transaction.call.advance(get_host_core(), records, get_time())) {
    case CommitCall::Action::kWait:
      return;
    case CommitCall::Action::kSubmit:
      return submit_transaction(transaction);
    case CommitCall::Action::kResolve:
      return resolve_transaction(transaction);
    case CommitCall::Action::kFinish:
      return finish_transaction(transaction, transaction.call.get_result());
  }
}

void BalanceEngine::submit_transaction(Transaction& transaction) {
  transaction.phase = Transaction::Phase::kPending;
  transaction.key = get_world().history.record_submission(get_writer_index());
  context_.submit_change(get_writer(), *transaction.key, transaction.change, get_time(),
                         [this, &transaction](const Outcome& outcome) {
                           transaction.call.handle_outcome(outcome);
                           get_world().history.record_outcome(*transaction.key, outcome);
                           get_host_core().handle_outcome(&transaction, outcome, get_time());
                         });
}

void BalanceEngine::resolve_transaction(Transaction& transaction) {
  get_world().count_event("engine.resolved_after_reset");
  transaction.phase = Transaction::Phase::kPending;
  send_request(ResolveCommit{transaction.call.get_commit_id()}, [this, &transaction](
                                                                    const Result<ResponseBody>& response) {
    transaction.call.handle_resolution(extract_response<Outcome>(response), get_host_core(), get_time());
    transaction.phase = Transaction::Phase::kWaiting;
  });
}

void BalanceEngine::finish_transaction(Transaction& transaction, const Result<Lsn>& result) {
  transaction.phase = Transaction::Phase::kFinished;
  if (!transaction.key) return;
  if (result) {
    get_world().history.record_read(*result, *transaction.key);
    const BalanceChange& change = transaction.change;
    context_.checker.record_acknowledgment(change.account, change.read_balance + change.amount);
    require(*result <= state_lsn_, "acknowledgment: lsn={} is missing from the state at lsn={}", *result,
            state_lsn_);
    context_.progress_time = std::max(context_.progress_time, transaction.start_time);
    get_world().count_event("engine.acknowledged");
  } else if (result.error().code != ErrorCode::kOutcomeUnknown) {
    get_world().history.record_resolution(*transaction.key,
                                          {.kind = OutcomeKind::kRefused, .reason = result.error()});
    get_world().count_event("engine.refused");
  }
}

void BalanceEngine::start_read() {
  const uint64_t account = get_world().random.draw_index(kAccountCount);
  if (!get_host_core().admit_read(nullptr, get_time())) return;
  reads_.push_back(context_.checker.start_read(account, visible_balances_.at(account)));
  reads_.back().is_fenced = context_.takeover_start_time > takeover_end_time_;
  send_barrier();
}

void BalanceEngine::send_barrier() {
  const std::optional<ReadQueue::Barrier> barrier = get_host_core().start_barrier(get_time());
  if (!barrier) return;
  send_request(GetEngineInfo{context_.name}, [this, barrier](const Result<ResponseBody>& response) {
    get_host_core().handle_barrier(*barrier, extract_response<EngineInfo>(response),
                                   get_writer().get_writer_id(), get_time());
    send_barrier();
  });
}

void BalanceEngine::deliver_reads() {
  std::vector<ReadQueue::Delivery> deliveries;
  get_host_core().take_read_deliveries(get_time(), deliveries);
  if (!deliveries.empty()) check_position(get_host_core().get_applied_lsn());
  for (const ReadQueue::Delivery& delivery : deliveries) {
    if (delivery.result) context_.checker.check_read(reads_.front(), state_lsn_);
    get_world().count_event(delivery.result ? "engine.read_confirmed" : "engine.read_refused");
    reads_.pop_front();
  }
}

void BalanceEngine::run_checkpointer() {
  if (get_time() < checkpointer_time_ || is_advance_pending_) return;
  checkpointer_time_ = get_time() + 50ms;
  const bool is_lagging = std::ranges::count(list_lagging_consumers(), get_consumer()) != 0;
  // Like `Checkpointer`, it does not advance the consumer again, which would undo an eviction.
  if (!has_final_checkpoint_ && checkpoint_policy_.should_save(get_time(), !has_consumer_ || is_lagging)) {
    checkpoint_ = {state_lsn_, state_};
    advance_consumer(state_lsn_);
  }
  if (!has_consumer_) return;
  send_request(GetEngineInfo{context_.name}, [this](const Result<ResponseBody>& response) {
    if (!response) return;
    const auto& info = std::get<EngineInfo>(*response);
    if (get_host_core().is_active()) get_host_core().observe_log_end(info.commit_lsn);
    if (context_.eviction_timeout) evict_consumers(info);
  });
}

void BalanceEngine::advance_consumer(Lsn lsn) {
  is_advance_pending_ = true;
  const AdvanceCheckpoint request{.checkpoint = {get_options().consumer, lsn},
                                  .position_log_id = get_world().scenario.node_options.log_id,
                                  .engine = context_.name};
  send_request(request, [this, lsn, is_final = is_in_deadlock()](const Result<ResponseBody>& response) {
    has_final_checkpoint_ = is_final && response;
    is_advance_pending_ = false;
    has_consumer_ |= response.has_value();
    if (!has_consumer_ && !is_transient_error(response.error())) get_host_core().end_host(response.error());
    if (!has_consumer_ && response.error().code == ErrorCode::kLogFull) register_existing_consumer(lsn);
  });
}

// `EngineHost::start` does not advance an existing consumer, so it needs no space for a checkpoint record.
void BalanceEngine::register_existing_consumer(Lsn refused_lsn) {
  is_advance_pending_ = true;
  send_request(ListConsumers{}, [this, refused_lsn](const Result<ResponseBody>& response) {
    is_advance_pending_ = false;
    if (!response) return;
    for (const auto& [name, lsn] : std::get<std::vector<Consumer>>(*response)) {
      if (name == get_options().consumer && lsn < refused_lsn) advance_consumer(lsn);
    }
  });
}

std::vector<std::string> BalanceEngine::list_lagging_consumers() {
  return get_core().get_watcher().get_topology().lagging_consumers;
}

void BalanceEngine::evict_consumers(const EngineInfo& info) {
  for (const Consumer& consumer : checkpoint_policy_.select_evictions(
           get_time(), info, list_lagging_consumers(), checkpoint_.lsn, *context_.eviction_timeout)) {
    require(context_.checkpoints.contains(consumer.name), "eviction: engine={} evicts consumer={}",
            context_.name, consumer.name);
    get_world().count_event("engine.eviction");
    send_request(ConsumerRemovalRecord{consumer.name, consumer.lsn});
  }
}

}  // namespace rwal::simulation

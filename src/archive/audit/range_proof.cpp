#include "archive/audit/range_proof.h"

#include <algorithm>

#include "archive/audit/header_checker.h"
#include "archive/audit/token_matcher.h"
#include "archive/read/legacy_digest.h"
#include "format/record_search.h"
#include "format/untimed_commits.h"
#include "rwal/utc_time.h"

namespace rwal {
namespace {

/// Proves a suffix of the tokens' history, and extends it backward until no earlier commit can be selected.
/// The store's headers only suggest where each extension starts.
class RangeProver {
 public:
  RangeProver(ArchiveReader& reader, const ArchiveView& view, std::span<const DigestToken> tokens,
              const CommitQuery& query)
      : reader_(reader),
        view_(view),
        tokens_(tokens),
        last_token_(select_last_token(tokens)),
        query_(query),
        expiry_(tokens) {}

  /// Returns false if the suffix starts after a stated expiry that the tokens do not cover.
  Result<bool> prove_suffix() {
    const BatchIndex first_token_index = std::ranges::min(tokens_, {}, &DigestToken::batch_index).batch_index;
    RWAL_RETURN_IF_ERROR(prove_segment(query_.has_start() ? first_token_index : BatchIndex{}, tokens_));
    for (;;) {
      const std::optional<Candidates> candidates = find_candidates(query_, prefix_, table_);
      if (!candidates && first_token_index > view_.extent.expired.get_index()) return true;
      if (has_reached_start()) return expiry_.get_expired_point() == view_.extent.expired;
      RWAL_ASSIGN_OR_RETURN(const BatchIndex index, select_segment_start(candidates.value_or(Candidates{})));
      RWAL_RETURN_IF_ERROR(prove_segment(index, std::array{anchor_}));
    }
  }

  [[nodiscard]] const ChainPoint& get_expired_point() const { return expiry_.get_expired_point(); }

  Result<RangeProof> create_proof() {
    RWAL_RETURN_IF_ERROR(check_untimed_commits());
    if (query_.has_start() && has_reached_start()) {
      const ChainPoint& expired = view_.extent.expired;
      if (find_candidates(query_, prefix_, table_)) {
        RWAL_RETURN_IF_ERROR(check_expired_commits(expired));
        gaps_.push_back(
            {{expired.position.lsn + 1, prefix_.lsns.last}, expired.unix_time, prefix_.next_unix_time});
      }
    }
    std::ranges::sort(selected_, {}, &ProvedBatches::first_index);
    Result<void> completeness = check_completeness();
    return RangeProof{{query_.first_lsn.value_or(Lsn{1}), query_.last_lsn.value_or(last_token_.lsn)},
                      std::move(selected_),
                      std::move(completeness)};
  }

 private:
  [[nodiscard]] bool has_reached_start() const {
    return start_index_ <= view_.extent.expired.get_index() + 1;
  }

  Result<BatchIndex> select_segment_start(const Candidates& candidates) {
    // Doubling bounds the number of segments if there is no table, or if the headers mislead the search.
    const BatchIndex max_index{subtract_saturating(start_index_.value, std::exchange(step_, 2 * step_))};
    if (query_.has_time_bound() && !candidates.entry) return max_index;
    if (candidates.lsns.first <= std::max(view_.extent.legacy_end.lsn, view_.extent.expired.position.lsn) &&
        !(candidates.entry && candidates.entry->is_ordered)) {
      return BatchIndex{};
    }
    const Duration min_unix_time = candidates.entry && candidates.entry->is_ordered
                                       ? query_.min_unix_time.value_or(Duration{})
                                       : Duration{};
    const auto is_reached = [&](const ChainPoint& point) {
      const Lsn lsn = point.position.lsn;
      return point.get_index() >
                 std::max(view_.extent.expired.get_index(), view_.extent.legacy_end.batch_index) &&
             (lsn >= candidates.lsns.last ||
              (lsn >= candidates.lsns.first && point.unix_time >= min_unix_time));
    };
    RWAL_ASSIGN_OR_RETURN(const LocatedObject object, reader_.search_chain(is_reached));
    const std::vector<ChunkDescriptor>& chunks = object.header.chunks;
    const auto chunk_index = std::ranges::find_if(chunks, is_reached, &ChunkDescriptor::end) - chunks.begin();
    return std::min(max_index, object.header.get_chunk_start(chunk_index).get_index() + 1);
  }

  /// Returns the unproved point before the chunk that holds batch `index` or follows it.
  Result<ChainPoint> find_segment_start(BatchIndex index, std::span<const DigestToken> tokens) {
    // Headers have no digests of the legacy chain.
    const BatchIndex legacy_index = view_.extent.legacy_end.batch_index;
    if (index <= std::max(legacy_index, view_.extent.expired.get_index() + 1) ||
        std::ranges::any_of(tokens,
                            [&](const DigestToken& token) { return token.legacy_index != legacy_index; })) {
      return view_.extent.expired;
    }
    RWAL_ASSIGN_OR_RETURN(const LocatedObject object, reader_.search_chain([&](const ChainPoint& point) {
      return point.get_index() >= index;
    }));
    const ChainPoint& start = object.header.get_chunk_start(object.header.find_chunk(index));
    return start.get_index() > view_.extent.expired.get_index() ? start : view_.extent.expired;
  }

  /// Proves the batches from `index` or an earlier one through the last of `tokens`.
  Result<void> prove_segment(BatchIndex index, std::span<const DigestToken> tokens) {
    RWAL_ASSIGN_OR_RETURN(const ChainPoint start, find_segment_start(index, tokens));
    const DigestToken end = select_last_token(tokens);
    if (const DigestToken first = std::ranges::min(tokens, {}, &DigestToken::batch_index);
        start != view_.extent.expired && start.get_index() >= first.batch_index) {
      return make_error(ErrorCode::kCorruption,
                        "loss: the archive lacks batch_index={}, which a token covers", first.batch_index);
    }
    if (end.legacy_index != BatchIndex{} && start.get_index() >= end.legacy_index && !legacy_digest_) {
      RWAL_ASSIGN_OR_RETURN(const LegacyDigestRecord legacy, digest_legacy_history(reader_, UINT64_MAX));
      legacy_digest_ = legacy.digested.digest;
    }
    TokenMatcher matcher(tokens, start, legacy_digest_.value_or(Digest{}));
    HeaderChecker headers(view_.extent);
    const BatchIndex old_anchor_index = anchor_.batch_index;
    std::optional<ChainPoint> previous;
    const auto add_chunk = [&](const LocatedObject& object, const Chunk& chunk) -> Result<void> {
      bool extends_selection = false;
      for (const HashedBatch& hashed : chunk) {
        RWAL_RETURN_IF_ERROR(matcher.add_batch(hashed));
        const ChainPoint point = get_end_point(hashed.batch);
        const Lsn preceding_lsn = hashed.batch.get_header().first_lsn - 1;
        if (!previous) {
          anchor_ = matcher.create_prefix_token(end);
          prefix_ = {.lsns = {Lsn{1}, preceding_lsn}, .next_unix_time = point.unix_time};
        } else if (previous->position.lsn != preceding_lsn) {
          gaps_.push_back(
              {{previous->position.lsn + 1, preceding_lsn}, previous->unix_time, point.unix_time});
        }
        previous = point;
        if (point.get_index() != old_anchor_index) extends_selection = add_batch(hashed, extends_selection);
      }
      return headers.add_chunk(object, chunk);
    };
    RWAL_RETURN_IF_ERROR(reader_.scan_chunks(start.get_index() + 1, end.batch_index, add_chunk));
    start_index_ = std::min(index, start.get_index() + 1);
    return matcher.check_completion(reader_);
  }

  /// Returns true if the query selects a commit of the batch.
  bool add_batch(const HashedBatch& hashed, bool extends_selection) {
    const Batch& batch = hashed.batch;
    const Duration unix_time(batch.get_header().unix_time_ns);
    expiry_.add_batch(batch);
    if (auto record = find_last_record<ArchiveRecord>(batch);
        record && !record->time_table.empty() &&
        (table_.empty() || record->time_table.back().last_lsn > table_.back().last_lsn)) {
      table_ = std::move(record->time_table);
    }
    if (batch.get_index() == last_token_.batch_index) end_unix_time_ = unix_time;
    if (unix_time != Duration{} && batch.get_index() < first_timed_.batch_index)
      first_timed_ = {batch.get_index(), batch.get_header().first_lsn, unix_time};
    if (!query_.intersect_lsns({batch.get_header().first_lsn, batch.get_end().lsn})) return false;
    has_untimed_commit_ |= unix_time == Duration{};
    if (!query_.overlaps_times(unix_time, unix_time)) return false;
    (extends_selection ? selected_.back() : selected_.emplace_back()).add_batch(hashed);
    return true;
  }

  /// A commit without a time is only known to precede the first time.
  [[nodiscard]] Result<void> check_untimed_commits() const {
    const Duration bound = query_.min_unix_time.value_or(query_.max_unix_time.value_or(Duration::max()));
    if (!has_untimed_commit_ || bound >= first_timed_.unix_time) return {};
    return make_error(create_untimed_commit_error(UtcTime(bound), std::nullopt,
                                                  std::min(first_timed_.lsn - 1, last_token_.lsn)));
  }

  [[nodiscard]] Result<void> check_expired_commits(const ChainPoint& expired) {
    const auto candidates = find_candidates(
        query_, {.lsns = {Lsn{1}, expired.position.lsn}, .next_unix_time = expired.unix_time}, table_);
    if (!candidates) return {};
    if (!candidates->entry && query_.min_unix_time > expired.unix_time) {
      // Without a table, only the last time of the expired history is known, and a reset may precede it.
      // If that history has no times, it is known to precede the first time.
      has_unbounded_expired_times_ =
          expired.unix_time != Duration{} || *query_.min_unix_time < first_timed_.unix_time;
      return {};
    }
    return make_error(ErrorCode::kTrimmed,
                      "commits of the range may have expired: the archive continues at lsn={}",
                      expired.position.lsn + 1);
  }

  Result<void> check_completeness() {
    if (has_unbounded_expired_times_) {
      const Lsn lsn = view_.extent.expired.position.lsn;
      return make_error(ErrorCode::kTrimmed,
                        "expired commits through lsn={} may be in the range: no token covers a time table "
                        "that bounds their times; supply a later token of a log with format 3, or start at "
                        "lsn={}",
                        lsn, lsn + 1);
    }
    for (const UnreadCommits& gap : gaps_) {
      if (!find_candidates(query_, gap, table_)) continue;
      return make_error(ErrorCode::kTrimmed,
                        "gap: lsn={} to lsn={} is not in the archive, and may overlap the range",
                        gap.lsns.first, gap.lsns.last);
    }
    if (const Lsn lsn = std::max(query_.first_lsn, query_.last_lsn).value_or(Lsn{}); lsn > last_token_.lsn) {
      return make_error(ErrorCode::kNotFound, "the token ends at lsn={}, before lsn={}; supply a later token",
                        last_token_.lsn, lsn);
    }
    if (!query_.has_start() && (query_.last_lsn || query_.max_unix_time) && selected_.empty()) {
      return make_error(prefix_.lsns.last == Lsn{} ? ErrorCode::kNotFound : ErrorCode::kTrimmed,
                        "the range ends before the first archived commit, lsn={}", prefix_.lsns.last + 1);
    }
    if (query_.last_lsn) return {};
    // The batch after the token can have the same time as its last one.
    const bool is_covered = query_.max_unix_time ? *query_.max_unix_time < end_unix_time_
                                                 : !selected_.empty() || !query_.min_unix_time;
    if (is_covered) return query_.max_unix_time ? check_later_runs(*query_.max_unix_time) : Result<void>();
    return make_error(
        ErrorCode::kNotFound,
        "commits after lsn={} may be in the range: the token ends at time={}; supply a later token",
        last_token_.lsn, format_utc_time(UtcTime(end_unix_time_)));
  }

  /// No token proves that the time was not reset after it, but a reset that the store states is a reason to
  /// fail.
  Result<void> check_later_runs(Duration max_unix_time) {
    RWAL_ASSIGN_OR_RETURN(const LocatedObject last, reader_.search_chain([&](const ChainPoint& point) {
      return point.get_index() >= view_.head.get_index();
    }));
    for (const TimeRunStart& run : last.header.time_runs) {
      if (run.batch_index <= last_token_.batch_index || run.unix_time > max_unix_time) continue;
      return make_error(
          ErrorCode::kNotFound,
          "the store states a run of times from lsn={} time={}, after the token; supply a later token",
          run.lsn, format_utc_time(UtcTime(run.unix_time)));
    }
    return {};
  }

  ArchiveReader& reader_;
  const ArchiveView view_;
  const std::span<const DigestToken> tokens_;
  const DigestToken last_token_;
  const CommitQuery& query_;

  BatchIndex start_index_;  ///< Every archived batch from here on is proved.
  DigestToken anchor_;      ///< Ends with the first proved batch, and proves the next segment.
  UnreadCommits prefix_;    ///< Precedes that batch.
  uint64_t step_ = 1;       ///< The minimum number of batches in the next segment.
  std::optional<Digest> legacy_digest_;

  ExpiryEvidence expiry_;
  std::vector<TimeTableEntry> table_;
  std::vector<UnreadCommits> gaps_;
  std::vector<ProvedBatches> selected_;
  TimeRunStart first_timed_{{UINT64_MAX}, {UINT64_MAX}, Duration::max()};
  bool has_untimed_commit_ = false;
  bool has_unbounded_expired_times_ = false;
  Duration end_unix_time_{};
};

/// Returns nothing, and corrects `view`, if the proof needs history that has expired only according to
/// `view`.
Result<std::optional<RangeProof>> prove_in_view(ArchiveReader& reader, ArchiveView& view,
                                                std::span<const DigestToken> tokens,
                                                const CommitQuery& query) {
  reader.set_view(view);
  RangeProver prover(reader, view, tokens, query);
  if (select_last_token(tokens).batch_index > view.extent.expired.get_index()) {
    RWAL_ASSIGN_OR_RETURN(const bool is_proved, prover.prove_suffix());
    if (is_proved) return prover.create_proof();
  }
  view.extent.expired = prover.get_expired_point();
  return std::nullopt;
}

}  // namespace

Result<RangeProof> prove_range(ArchiveReader& reader, std::span<const DigestToken> tokens,
                               const CommitQuery& query) {
  RWAL_ASSIGN_OR_RETURN(ArchiveView view, reader.get_view());
  const ChainPoint stated = view.extent.expired;
  RWAL_ASSIGN_OR_RETURN(auto proof, prove_in_view(reader, view, tokens, query));
  if (proof) return std::move(*proof);
  auto repeated = prove_in_view(reader, view, tokens, query);
  if (!repeated) return make_error(describe_unproved_expiry(repeated.error(), stated));
  proof = std::move(*repeated);
  if (proof) return std::move(*proof);
  return make_error(ErrorCode::kCorruption, "the archive states an expiry through lsn={}, expected lsn={}",
                    stated.position.lsn, view.extent.expired.position.lsn);
}

}  // namespace rwal

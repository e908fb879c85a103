/* Safety model of one node's volume: two logs that share extents, a journal and a flush.
 *
 * Batches are numbered in the order of their creation, and a set of them is a bit mask. An extent holds one run.
 * A flush has one journal entry and at most one write to an extent. A power loss can end any state, and keeps,
 * drops or tears each write of the flush in progress. The next flush may already have written to an extent. The
 * search then checks what a recovery would find.
 */

hidden byte bug;
#define BUG_LAST_FLUSH_NOT_VERIFIED 1
#define BUG_ACKNOWLEDGED_BLOCK_REWRITTEN 2
#define BUG_OWNER_NOT_DURABLE 3
#define BUG_EXTENT_REUSED_AT_ONCE 4
#define BUG_STALE_ENTRY_VALIDATES 5
#define BUG_JOURNAL_RELEASED_EARLY 6
#define BUG_RUN_OMITS_JOURNALED 7
#define BUG_REPLAY_CROSSES_TRUNCATION 8
#define BUG_REPLAY_CROSSES_DELETION 9
#define BUG_SNAPSHOT_WITHOUT_WRITE_BACK 10
#define BUG_READ_OMITS_JOURNALED 11
#define BUG_DAMAGE_IS_THE_END 12
#define BUG_VOLUME_BEFORE_IDENTITY 13
#define BUG_OVERLAP_REUSES_EXTENT 14
#define BUG_OVERLAP_WRITES_ENTRY 15
#define BUG_SUMMARY_OMITS_BATCH_STORES 16
#define BUG_SUMMARY_OMITS_RECORDS 17

#define EXTENT_COUNT 2
#define RING_SIZE 3
#define MAX_FLUSHES 5
#define MAX_BATCH 4 /* the mask of the third batch */
#define NO_EXTENT EXTENT_COUNT
#define TORN 255

#define APPEND 0
#define TRUNCATE 1
#define SNAPSHOT 2
#define TRIM 3
#define DELETE 4

typedef Table {
  byte owner[EXTENT_COUNT]; /* the log plus 1, or 0 */
  byte batches[EXTENT_COUNT];   /* the retained batches in the extent */
  byte end[2];              /* the whole history of each log */
  byte journaled[2];
  byte trimmed[2];
}

typedef Entry {
  byte flush_id; /* 0 if the entry is invalid */
  byte kind;
  byte log;
  byte previous; /* the log's history before the flush */
  byte batch;    /* appended or truncated */
  byte extent = NO_EXTENT;
  byte batches;
}

/* The disk. */
byte content[EXTENT_COUNT];
Entry ring[RING_SIZE];
Table stored;
byte journal_start = 1;
bool is_version_raised, has_volume;

/* The process. */
Table table, image;
Entry flush;
byte flush_number = 1, next_batch = 1;
byte image_start;             /* of the checkpoint in progress, or 0 */
byte awaits_write_back[2];    /* the journaled batches that the image omits */
bool is_released[EXTENT_COUNT]; /* by the last flush */
byte acknowledged[2], attempted[2];

hidden byte l, e, number, durable_number, readable, is_damaged, has_tail_damage[2];
hidden byte keeps_acknowledged, is_readable, reports_damage, reports_no_false_damage, confines_damage, is_refused_by_old_release;
#define check(property, condition) property = (condition); assert(property)
#define SLOT(n) ring[(n) % RING_SIZE]
#define IS_FREE(x) (table.owner[x] == 0 && (!is_released[x] || bug == BUG_EXTENT_REUSED_AT_ONCE))
#define CAN_OVERLAP(x) (flush.extent != x && (IS_FREE(x) || (table.owner[x] == 0 && bug == BUG_OVERLAP_REUSES_EXTENT)))
#define LAST_BATCH(mask) (mask & 4 -> 4 : (mask & 2 -> 2 : 1))

inline copy_entry(to, from) {
  to.flush_id = from.flush_id; to.kind = from.kind; to.log = from.log; to.previous = from.previous;
  to.batch = from.batch; to.extent = from.extent; to.batches = from.batches
}

/* A checkpoint omits the batches that are only in the journal. */
inline copy_table(to, from) {
  for (e : 0 .. EXTENT_COUNT - 1) { to.owner[e] = from.owner[e]; to.batches[e] = from.batches[e] }
  for (l : 0 .. 1) { to.end[l] = from.end[l] & ~from.journaled[l]; to.journaled[l] = 0; to.trimmed[l] = from.trimmed[l] }
}

inline apply_entry(entry, is_replay) {
  l = entry.log;
  if
  :: entry.extent != NO_EXTENT ->
     if :: !is_replay || bug != BUG_OWNER_NOT_DURABLE -> table.owner[entry.extent] = l + 1 :: else fi;
     table.batches[entry.extent] = entry.batches; table.journaled[l] = 0;
     table.end[l] = entry.previous | (entry.kind == APPEND -> entry.batch : 0)
  :: entry.extent == NO_EXTENT && entry.kind == APPEND && table.end[l] == entry.previous ->
     table.journaled[l] = table.journaled[l] | entry.batch; table.end[l] = table.end[l] | entry.batch
  :: else
  fi;
  if
  :: entry.kind == TRUNCATE && !(is_replay && bug == BUG_REPLAY_CROSSES_TRUNCATION) ->
     table.end[l] = table.end[l] & ~entry.batch
  :: entry.kind == SNAPSHOT && bug == BUG_SNAPSHOT_WITHOUT_WRITE_BACK -> awaits_write_back[l] = 0
  :: entry.kind == TRIM -> table.trimmed[l] = table.end[l]
  :: entry.kind == DELETE && !(is_replay && bug == BUG_REPLAY_CROSSES_DELETION) ->
     table.end[l] = 0; table.journaled[l] = 0; table.trimmed[l] = 0
  :: else
  fi;
  for (e : 0 .. EXTENT_COUNT - 1) {
    is_released[e] = false;
    if
    :: table.owner[e] == l + 1 ->
       table.batches[e] = table.batches[e] & table.end[l] & ~table.trimmed[l];
       if :: table.batches[e] == 0 -> table.owner[e] = 0; is_released[e] = true :: else fi
    :: else
    fi
  }
}

inline check_reads() {
  for (l : 0 .. 1) {
    readable = table.trimmed[l] | (bug == BUG_READ_OMITS_JOURNALED -> 0 : table.journaled[l]);
    for (e : 0 .. EXTENT_COUNT - 1) {
      if :: table.owner[e] == l + 1 && content[e] != TORN -> readable = readable | (content[e] & table.batches[e]) :: else fi
    }
    check(is_readable, readable == table.end[l])
  }
}

#define IS_VALID(n) (SLOT(n).flush_id == n || (bug == BUG_STALE_ENTRY_VALIDATES && SLOT(n).flush_id != 0))
#define IS_WHOLE(n) (n <= durable_number || SLOT(n).extent == NO_EXTENT || content[SLOT(n).extent] == SLOT(n).batches \
  || bug == BUG_LAST_FLUSH_NOT_VERIFIED)
#define IS_READABLE(n) (n < journal_start + RING_SIZE && IS_VALID(n) && IS_WHOLE(n))

inline check_recovery(has_damage) {
  copy_table(table, stored);
  durable_number = journal_start - 1;
  for (e : 0 .. RING_SIZE - 1) { if :: ring[e].flush_id > durable_number -> durable_number = ring[e].flush_id - 1 :: else fi }
  number = journal_start; has_tail_damage[0] = false; has_tail_damage[1] = false;
  do
  :: IS_READABLE(number) ->
     copy_entry(flush, SLOT(number)); apply_entry(flush, true); number++;
     if :: flush.extent != NO_EXTENT || flush.kind == DELETE -> has_tail_damage[flush.log] = false :: else fi
  /* The other fields of a damaged entry stand for the summary in its successor, which omits a batch. */
  :: has_damage && !IS_READABLE(number) && IS_READABLE(number + 1) && bug != BUG_DAMAGE_IS_THE_END ->
     copy_entry(flush, SLOT(number)); number++;
     if
     :: flush.kind == APPEND && flush.extent == NO_EXTENT ->
        has_tail_damage[flush.log] = flush.batch != 0 && bug != BUG_SUMMARY_OMITS_BATCH_STORES
     :: else -> if :: bug != BUG_SUMMARY_OMITS_RECORDS -> apply_entry(flush, true) :: else fi
     fi
  :: else -> break
  od;
  is_damaged = number <= durable_number && bug != BUG_DAMAGE_IS_THE_END;
  if
  :: has_damage && is_damaged -> check(confines_damage, !IS_VALID(number + 1))
  :: has_damage && !is_damaged ->
     for (l : 0 .. 1) { check(reports_damage, has_tail_damage[l] == (table.end[l] != acknowledged[l])) }
     check_reads()
  :: else ->
     check(reports_no_false_damage, !is_damaged);
     for (l : 0 .. 1) { check(keeps_acknowledged, table.end[l] == acknowledged[l] || table.end[l] == attempted[l]) }
     check_reads()
  fi
}

inline plan_flush() {
  flush.flush_id = flush_number;
  if :: flush.log = 0 :: flush.log = 1 fi;
  flush.previous = table.end[flush.log];
  if
  :: next_batch <= MAX_BATCH -> flush.kind = APPEND; flush.batch = next_batch; next_batch = 2 * next_batch
  :: flush.kind = APPEND /* a write-back or a probe */
  :: flush.previous != table.trimmed[flush.log] -> flush.kind = TRUNCATE; flush.batch = LAST_BATCH(flush.previous)
  :: table.journaled[flush.log] != 0 -> flush.kind = SNAPSHOT
  :: flush.previous != table.trimmed[flush.log] -> flush.kind = TRIM
  :: flush.previous != 0 -> flush.kind = DELETE
  fi;
  attempted[flush.log] = (flush.kind == DELETE -> 0 : (flush.kind == TRUNCATE -> flush.previous & ~flush.batch
                                                                                : flush.previous | flush.batch));
  flush.batches = (flush.kind == APPEND -> flush.batch : 0);
  if :: bug != BUG_RUN_OMITS_JOURNALED || flush.batches == 0 -> flush.batches = flush.batches | table.journaled[flush.log] :: else fi;
  if
  :: flush.kind == APPEND || flush.kind == DELETE || flush.batches == 0 ||
     (flush.kind == SNAPSHOT && bug == BUG_SNAPSHOT_WITHOUT_WRITE_BACK) -> flush.batches = 0
  :: flush.kind != DELETE && flush.batches != 0 && IS_FREE(0) -> flush.extent = 0
  :: flush.kind != DELETE && flush.batches != 0 && IS_FREE(1) -> flush.extent = 1
  :: flush.batches != 0 && table.owner[0] == flush.log + 1 && bug == BUG_ACKNOWLEDGED_BLOCK_REWRITTEN ->
     flush.extent = 0; flush.batches = flush.batches | table.batches[0]
  :: else -> goto stop
  fi
}

active proctype run_volume() {
  Entry no_flush;
  c_code { bug = atoi(getenv("BUG")); };
  do
  :: !has_volume && (is_version_raised || bug == BUG_VOLUME_BEFORE_IDENTITY) ->
     has_volume = true; check(is_refused_by_old_release, is_version_raised); break
  :: !is_version_raised -> is_version_raised = true
  od;
  do
  :: d_step { image_start == 0 && flush_number > journal_start ->
       copy_table(image, table); image_start = flush_number;
       awaits_write_back[0] = table.journaled[0]; awaits_write_back[1] = table.journaled[1] }
  :: d_step { image_start != 0 && (bug == BUG_JOURNAL_RELEASED_EARLY ||
                (awaits_write_back[0] & table.journaled[0] | awaits_write_back[1] & table.journaled[1]) == 0) ->
       copy_table(stored, image); journal_start = image_start; image_start = 0 }
  :: d_step { check_recovery(false) } break
  /* One or two entries are damaged. The last one would count as torn. */
  :: d_step { journal_start + 2 <= flush_number -> SLOT(journal_start).flush_id = 0; check_recovery(true) } break
  :: d_step { journal_start + 3 <= flush_number -> SLOT(journal_start + 1).flush_id = 0; check_recovery(true) } break
  :: d_step { journal_start + 3 <= flush_number ->
       SLOT(journal_start).flush_id = 0; SLOT(journal_start + 1).flush_id = 0; check_recovery(true) } break
  :: atomic { flush_number <= MAX_FLUSHES && flush_number < journal_start + RING_SIZE ->
       plan_flush();
       if
       :: d_step {
            if :: flush.extent != NO_EXTENT -> content[flush.extent] = flush.batches :: else fi;
            copy_entry(SLOT(flush_number), flush); apply_entry(flush, false); check_reads();
            acknowledged[flush.log] = attempted[flush.log]; flush_number++; copy_entry(flush, no_flush) }
       :: /* A power loss. The next flush writes to an extent that is free both before and after this one. */
          if
          :: CAN_OVERLAP(0) -> content[0] = TORN
          :: CAN_OVERLAP(1) -> content[1] = TORN
          :: bug == BUG_OVERLAP_WRITES_ENTRY && flush_number + 1 < journal_start + RING_SIZE ->
             d_step { copy_entry(SLOT(flush_number + 1), no_flush); SLOT(flush_number + 1).flush_id = flush_number + 1 }
          :: skip
          fi;
          if
          :: flush.extent != NO_EXTENT -> content[flush.extent] = flush.batches
          :: flush.extent != NO_EXTENT -> content[flush.extent] = TORN
          :: skip
          fi;
          if :: d_step { copy_entry(SLOT(flush_number), flush) } :: SLOT(flush_number).flush_id = 0 :: skip fi;
          d_step { check_recovery(false) }
          goto stop
       fi }
  od;
stop:
  skip
}

/* Safety model of replication and epoch change. README.md maps each step to src/replica.
 *
 * Each step is atomic and may be delayed without limit, which covers pauses, partitions and late
 * messages. Streams, acknowledgments and etcd requests outlive the processes that sent them.
 */

/* The environment variable BUG removes one rule. ./check expects an assertion failure for each. */
hidden byte bug;
#define BUG_NONE 0
#define BUG_CONFIRM_WITHOUT_STANDBY 1
#define BUG_CONFIRM_BEFORE_ACTIVATION 2
#define BUG_RESTARTED_NODE_IS_CONTINUOUS 3
#define BUG_FENCE_NOT_RELOADED 4
#define BUG_ACTIVATE_WITHOUT_COMPARE 5
#define BUG_CONFIRM_WITHOUT_LOCAL_FLUSH 6
#define BUG_ACTIVATE_BEFORE_SYNC 7
#define BUG_RANK_BY_LENGTH_ONLY 8
#define BUG_ACK_BEFORE_FLUSH 9
#define BUG_CHANGE_STANDBY_AFTER_REQUEST 10
#define BUG_COMMIT_WITHOUT_MATCHING 11
#define BUG_READ_UNCOMMITTED 12
#define BUG_SELECT_LOG_BEFORE_START 13
#define BUG_TRUNCATE_COMMITTED 14
#define BUG_REBUILD_FROM_ONE_REPORT 15
#define BUG_REBUILD_FROM_COMMITTED_EPOCH 16
#define BUG_REBUILD_TRUSTS_RESTARTED_NODE 17
#define BUG_REMOVE_MEMBER 18
#define BUG_REMOVE_DURING_EPOCH_CHANGE 19
#define BUG_REMOVE_WITHOUT_SECOND_CHECK 20
#define BUG_REMOVE_WITHOUT_MEMBER_REPORTS 21

/* A move adds a fourth node, and may then remove any. */
#if MAX_REMOVALS
#define REPLICA_COUNT 4
#else
#define REPLICA_COUNT 3
#endif
#define MAX_LENGTH (MAX_EPOCH + MAX_APPENDS)
#define BIT(n) (1 << (n))
#define HAS(mask, n) (((mask) & BIT(n)) != 0)
#define MIN(a, b) ((a) < (b) -> (a) : (b))

/* An entry is epoch * 8 + serial; serial 0 is the epoch-start record. */
#define LAST_EPOCH(n) (node[n].length == 0 -> 0 : node[n].log[node[n].length - 1] / 8)
#define TO_RANK(e, length) ((bug == BUG_RANK_BY_LENGTH_ONLY -> 0 : (e) * 16) + (length))
#define RANK(n) TO_RANK(LAST_EPOCH(n), node[n].length)

typedef Node {
  byte log[MAX_LENGTH];
  byte length, durable_length;
  byte commit_length; /* the prefix that this node serves to readers */
  byte fence_epoch;   /* volatile: reloaded from etcd at start */
  byte reserving;     /* an epoch that etcd has reserved for this node; the reply is in transit */
  bool is_leading;    /* candidate or primary of fence_epoch */
  bool is_primary;    /* has learned that fence_epoch is active */
  bool is_following;  /* log is a prefix of fence_epoch's stream */
  bool is_blocked;    /* has restarted while the record is lost, or is stopped for its removal */
}

typedef Epoch {
  byte stream[MAX_LENGTH];
  byte length, start_length, commit_length;
  byte primary;
  byte predecessor;                /* the active epoch in the record that the candidate swapped */
  byte fenced, fenced_continuous;  /* the fence replies that step 3 uses */
  byte standby_bit;                /* the node whose acknowledgments the leader counts */
  byte acked[REPLICA_COUNT];
  byte proposed_standby_bit;       /* of the activation request; 0 until it is sent */
  byte joined;
  byte restarted;                  /* nodes restarted since they joined this epoch */
  byte start_standby_bit;          /* as the epoch-start record names it; 0 unless LOSES_RECORD */
  bool is_active;
}

Node node[REPLICA_COUNT];
Epoch epoch[MAX_EPOCH + 1];

/* The etcd record. active_epoch is 0 before the first start. */
byte reserved_epoch, active_epoch;
/* Nodes treat a record that they know to be stale like a lost one. */
bool is_record_lost;
/* The reservations through this epoch precede the rebuild, so their revisions no longer match. */
byte rebuilt_epoch;
bool is_rebuilt_from_proposal; /* the rebuilt record names an epoch that was never activated */

byte confirmed[MAX_LENGTH], confirmed_length;
byte append_count, restart_count, rollback_count;
hidden byte i, k;

/* The properties. Each has a variable, so that a failure prints its name. */
hidden byte is_on_two_disks, keeps_confirmed, reads_confirmed, is_stop_justified, keeps_earlier_epochs,
  keeps_known_commits, keeps_active_epoch, keeps_last_copy;
#define check(property, condition) property = (condition); assert(property)

/* Two lost disks can hold both copies of a commit. Only the stop rules are checked from then on. */
#define MAY_HAVE_LOST_DATA (rollback_count > 1)
/* A seeded bug must show a wrong answer, not merely a stopped node. */
#define check_stop() check(is_stop_justified, MAY_HAVE_LOST_DATA || is_rebuilt_from_proposal || bug != BUG_NONE)

#define E(n) node[n].fence_epoch
#define OWN(n) epoch[E(n)]
#define OLD(n) epoch[OWN(n).predecessor]
#define IS_MEMBER(e, n) (e != 0 && (epoch[e].primary == n || HAS(epoch[e].proposed_standby_bit, n)))

/* The (primary, standby) pair is fenced by one continuous member, or by both members. */
#define IS_PAIR_FENCED(n, s) (!HAS(OLD(n).proposed_standby_bit, s) \
  || HAS(OWN(n).fenced_continuous, s) || HAS(OWN(n).fenced_continuous, OLD(n).primary) \
  || (HAS(OWN(n).fenced, s) && HAS(OWN(n).fenced, OLD(n).primary)))
#define IS_FENCING(n) (node[n].is_leading && OWN(n).length == 0)
#define IS_SELECTED(n) \
  (IS_FENCING(n) && IS_PAIR_FENCED(n, 0) && IS_PAIR_FENCED(n, 1) && IS_PAIR_FENCED(n, 2) && IS_PAIR_FENCED(n, 3))
#define LACKS_COMMIT_OF(n, peer) (E(peer) <= E(n) && node[n].length < node[peer].commit_length)
#define ENDS_BEFORE_START(n) (RANK(n) < TO_RANK(OWN(n).predecessor, OLD(n).start_length))
/* A candidate may not have heard of the commit position of a peer, so LACKS_COMMIT_OF prevents no start. */
#define CAN_START(n) (IS_SELECTED(n) && (!ENDS_BEFORE_START(n) || bug == BUG_SELECT_LOG_BEFORE_START))
#define CAN_STOP(n) \
  (IS_SELECTED(n) && (ENDS_BEFORE_START(n) || LACKS_COMMIT_OF(n, left) || LACKS_COMMIT_OF(n, right) \
                      || LACKS_COMMIT_OF(n, last)))
#define IS_SYNCED(n, s) (!HAS(OWN(n).standby_bit, s) || OWN(n).acked[s] >= OWN(n).start_length \
  || bug == BUG_ACTIVATE_BEFORE_SYNC)
#define IS_ACK_DUE(n) (node[n].is_following && HAS(OWN(n).standby_bit, n) && OWN(n).acked[n] < node[n].length)

#define check_confirmed_prefix(e) \
  for (i : 1 .. confirmed_length) { \
    check(keeps_confirmed, epoch[e].stream[i - 1] == confirmed[i - 1] || MAY_HAVE_LOST_DATA) }

#define serve_readers(n, count) \
  node[n].commit_length = count; \
  for (i : 1 .. node[n].commit_length) { \
    check(reads_confirmed, node[n].log[i - 1] == confirmed[i - 1] || MAY_HAVE_LOST_DATA) }

/* An acknowledgment can arrive after a later epoch has copied the entry, and its sender was removed. */
#define HAS_COPY(n, m) (m != n && node[m].durable_length >= k && node[m].log[k - 1] == node[n].log[k - 1])
#if MAX_REMOVALS
#define HAS_SECOND_COPY(n, peer) (HAS_COPY(n, 0) || HAS_COPY(n, 1) || HAS_COPY(n, 2) || HAS_COPY(n, 3))
#else
#define HAS_SECOND_COPY(n, peer) HAS_COPY(n, peer)
#endif

/* Primary n confirms the first k entries, which peer has acknowledged. */
#define confirm_entries(n, peer) \
  check(is_on_two_disks, node[n].durable_length >= k && (rollback_count > 0 || HAS_SECOND_COPY(n, peer))); \
  for (i : confirmed_length + 1 .. k) { confirmed[i - 1] = node[n].log[i - 1]; confirmed_length = i } \
  OWN(n).commit_length = k; \
  serve_readers(n, k); \
  check_confirmed_prefix((E(n) > active_epoch -> E(n) : active_epoch))

/* Keeps the first k entries. */
#define truncate_log(n) \
  for (i : k .. MAX_LENGTH - 1) { node[n].log[i] = 0 } \
  node[n].length = k; \
  node[n].durable_length = MIN(node[n].durable_length, k); \
  node[n].commit_length = MIN(node[n].commit_length, k)

#define clear_fence_replies(n) OWN(n).fenced = 0; OWN(n).fenced_continuous = 0; OWN(n).predecessor = 0

/* A leader that is fenced or restarted loses its volatile state. */
#define raise_fence(n, e) \
  if \
  :: node[n].is_leading -> \
       clear_fence_replies(n); \
       OWN(n).standby_bit = 0; OWN(n).acked[0] = 0; OWN(n).acked[1] = 0; OWN(n).acked[2] = 0; \
       OWN(n).acked[REPLICA_COUNT - 1] = 0; \
       if \
       :: OWN(n).proposed_standby_bit == 0 -> OWN(n).joined = 0; OWN(n).restarted = 0 \
       :: else \
       fi \
  :: else \
  fi; \
  node[n].fence_epoch = e; \
  node[n].is_leading = false; \
  node[n].is_primary = false; \
  node[n].is_following = false

/* Step 3 ignores the reply of a longer log. */
#define record_fence_reply(n, peer) \
  if \
  :: RANK(peer) <= RANK(n) -> \
       OWN(n).fenced = OWN(n).fenced | BIT(peer); \
       OWN(n).fenced_continuous = OWN(n).fenced_continuous | \
         (!HAS(OLD(n).restarted, peer) || bug == BUG_RESTARTED_NODE_IS_CONTINUOUS -> BIT(peer) : 0) \
  :: else \
  fi

#define append_entry(n, serial) \
  node[n].log[node[n].length] = E(n) * 8 + serial; \
  node[n].length++; \
  for (i : 0 .. MAX_LENGTH - 1) { OWN(n).stream[i] = node[n].log[i] } \
  OWN(n).length = node[n].length

#define start_epoch(n, standby) \
  append_entry(n, 0); \
  OWN(n).start_length = OWN(n).length; \
  OWN(n).standby_bit = BIT(standby); \
  OWN(n).start_standby_bit = LOSES_RECORD * BIT(standby); \
  OWN(n).joined = BIT(n); \
  clear_fence_replies(n)

/* The check of reserved_epoch is a stop rule that only a rollback of etcd justifies. */
#define restart_node(n, surviving_length) restart_count++; start_incarnation(n, surviving_length)
#define start_incarnation(n, surviving_length) \
  k = surviving_length; \
  truncate_log(n); \
  check(is_stop_justified, LAST_EPOCH(n) <= reserved_epoch); \
  for (i : 1 .. MAX_EPOCH) { epoch[i].restarted = epoch[i].restarted | (epoch[i].joined & BIT(n)) } \
  node[n].reserving = 0; \
  node[n].is_blocked = is_record_lost; \
  raise_fence(n, (bug == BUG_FENCE_NOT_RELOADED -> LAST_EPOCH(n) : reserved_epoch))

#define REPLICATED_LENGTH(n, peer) MIN( \
  (bug == BUG_CONFIRM_WITHOUT_LOCAL_FLUSH -> node[n].length : node[n].durable_length), \
  (bug == BUG_CONFIRM_WITHOUT_STANDBY -> node[n].length : OWN(n).acked[peer]))
#define READABLE_LENGTH(n) \
  (bug == BUG_READ_UNCOMMITTED -> node[n].durable_length : MIN(OWN(n).commit_length, node[n].length))

/* Steps of node n that involve one peer: fence it; start an epoch with it; learn of the activation, which
 * commits the inherited tail; confirm commits; and, as a bug, make it the standby after a request. */
#define PEER_STEPS(n, peer) \
  :: d_step { IS_FENCING(n) && IS_MEMBER(OWN(n).predecessor, peer) && E(peer) <= E(n) && !node[peer].is_blocked -> \
       raise_fence(peer, E(n)); record_fence_reply(n, peer); skip } \
  :: d_step { CAN_START(n) -> start_epoch(n, peer) } \
  :: d_step { node[n].is_leading && !node[n].is_primary && HAS(OWN(n).standby_bit, peer) && IS_SYNCED(n, peer) \
              && (OWN(n).is_active || (bug == BUG_CONFIRM_BEFORE_ACTIVATION && OWN(n).proposed_standby_bit)) -> \
       node[n].is_primary = true; k = OWN(n).start_length; confirm_entries(n, peer); skip } \
  :: d_step { node[n].is_primary && HAS(OWN(n).standby_bit, peer) \
              && REPLICATED_LENGTH(n, peer) > OWN(n).commit_length -> \
       k = REPLICATED_LENGTH(n, peer); confirm_entries(n, peer); skip } \
  :: d_step { bug == BUG_CHANGE_STANDBY_AFTER_REQUEST && node[n].is_leading && !node[n].is_primary \
              && OWN(n).proposed_standby_bit != 0 -> OWN(n).standby_bit = BIT(peer) }

/* Node n truncates to its common prefix with stream e and starts to follow it, or stops. */
#define FOLLOW_STEP(n, e) \
  :: d_step { epoch[e].length > 0 && epoch[e].primary != n && !node[n].is_blocked \
              && (E(n) < e || (E(n) == e && !node[n].is_following)) -> \
       raise_fence(n, e); \
       k = 0; \
       do :: k < node[n].length && node[n].log[k] == epoch[e].stream[k] -> k++ :: else -> break od; \
       if \
       :: k < node[n].commit_length && bug != BUG_TRUNCATE_COMMITTED -> \
            check_stop() \
       :: else -> \
            check(keeps_known_commits, k >= node[n].commit_length); \
            node[n].is_following = true; \
            epoch[e].joined = epoch[e].joined | (epoch[e].standby_bit & BIT(n)); \
            truncate_log(n) \
       fi; skip }

/* `remove_replicas` restarts the node that it has stopped. */
#define CAN_RESTART(n) (restart_count < MAX_RESTARTS && (!node[n].is_blocked || is_record_lost))

/* Node n restarts with a disk that lost everything after its first `count` entries. */
#define ROLLBACK_STEP(n, count) \
  :: d_step { CAN_RESTART(n) && rollback_count < MAX_ROLLBACKS \
              && count < node[n].durable_length -> rollback_count++; restart_node(n, count) }

/* With three nodes, `last` equals `right`. */
proctype run_node(byte n; byte left; byte right; byte last) {
end:
  do
  PEER_STEPS(n, left)
  PEER_STEPS(n, right)
#if MAX_REMOVALS
  PEER_STEPS(n, last)
#endif
  FOLLOW_STEP(n, 1)
#if MAX_EPOCH >= 2
  FOLLOW_STEP(n, 2)
#endif
#if MAX_EPOCH >= 3
  FOLLOW_STEP(n, 3)
#endif
#if MAX_EPOCH >= 4
  FOLLOW_STEP(n, 4)
#endif
  /* Stop instead of starting the epoch. */
  :: d_step { CAN_STOP(n) -> check_stop() }
  /* Send the activation request. */
  :: d_step { node[n].is_leading && OWN(n).length > 0 && OWN(n).proposed_standby_bit == 0 &&
              node[n].durable_length >= OWN(n).start_length && IS_SYNCED(n, left) && IS_SYNCED(n, right) &&
              IS_SYNCED(n, last) ->
       OWN(n).proposed_standby_bit = OWN(n).standby_bit }
  /* Append a commit or, before the activation, a control record. */
  :: d_step { node[n].is_leading && OWN(n).length > 0 && append_count < MAX_APPENDS ->
       append_count++; append_entry(n, append_count) }
  /* Receive an entry. */
  :: d_step { node[n].is_following && node[n].length < OWN(n).length ->
       node[n].log[node[n].length] = OWN(n).stream[node[n].length];
       node[n].length++;
       if :: bug == BUG_ACK_BEFORE_FLUSH && IS_ACK_DUE(n) -> OWN(n).acked[n] = node[n].length :: else fi;
       skip }
  /* Flush and acknowledge. */
  :: d_step { node[n].durable_length < node[n].length || IS_ACK_DUE(n) ->
       node[n].durable_length = node[n].length;
       if :: IS_ACK_DUE(n) -> OWN(n).acked[n] = node[n].durable_length :: else fi; skip }
  /* Receive the commit position, and release readers. */
  :: d_step { (node[n].is_following || bug == BUG_COMMIT_WITHOUT_MATCHING) &&
              node[n].commit_length < READABLE_LENGTH(n) -> serve_readers(n, READABLE_LENGTH(n)); skip }
  /* etcd reserves an epoch. The node continues in its old role until the reply arrives. */
  :: d_step { reserved_epoch < MAX_EPOCH && !is_record_lost && !node[n].is_blocked ->
       reserved_epoch++;
       node[n].reserving = reserved_epoch;
       epoch[reserved_epoch].predecessor = active_epoch }
  /* Receive that reply, and fence itself. */
  :: d_step { node[n].reserving > E(n) ->
       raise_fence(n, node[n].reserving);
       node[n].reserving = 0;
       node[n].is_leading = true;
       OWN(n).primary = n;
       record_fence_reply(n, n); skip }
  :: d_step { CAN_RESTART(n) -> restart_node(n, node[n].durable_length) }
  ROLLBACK_STEP(n, 0)
  ROLLBACK_STEP(n, 1)
  ROLLBACK_STEP(n, 2)
  ROLLBACK_STEP(n, 3)
  od
}

/* An activation request lands at any later time, also after its sender was fenced or restarted. */
#define ACTIVATE_STEP(e, is_allowed) \
  :: d_step { is_allowed && !is_record_lost && e > rebuilt_epoch && e > active_epoch \
              && epoch[e].proposed_standby_bit != 0 -> \
       for (i : 1 .. epoch[active_epoch].is_active * epoch[active_epoch].start_length) { \
         check(keeps_earlier_epochs, epoch[e].stream[i - 1] == epoch[active_epoch].stream[i - 1]) } \
       active_epoch = e; \
       epoch[e].is_active = true; \
       check_confirmed_prefix(active_epoch); skip }

proctype run_etcd() {
end:
  do
  ACTIVATE_STEP(reserved_epoch, true)
  ACTIVATE_STEP(reserved_epoch - 1, bug == BUG_ACTIVATE_WITHOUT_COMPARE)
  od
}

/* `rwal etcd rebuild` queries the nodes one at a time. Each reports the last epoch of its durable log. */
#define EPOCH_AT(n, length) (length == 0 -> 0 : node[n].log[length - 1] / 8)
#define REPORT_STEP(n) \
  :: d_step { !HAS(reported, n) -> \
       reported = reported | BIT(n); \
       reported_fence[n] = (node[n].is_blocked && bug != BUG_REBUILD_TRUSTS_RESTARTED_NODE -> MAX_EPOCH + 1 \
         : (node[n].is_blocked -> 0 : E(n))); \
       k = (bug == BUG_REBUILD_FROM_COMMITTED_EPOCH -> node[n].commit_length : node[n].durable_length); \
       last_epoch = (EPOCH_AT(n, k) > last_epoch -> EPOCH_AT(n, k) : last_epoch) }
/* A node that started under a valid record, and is not fenced above last_epoch, has joined no later epoch. */
#define IS_WITNESS(n) (HAS(reported, n) && reported_fence[n] <= last_epoch)

proctype rebuild_record() {
  byte reported, last_epoch, reported_fence[REPLICA_COUNT];
  is_record_lost = true;
end:
  do
  REPORT_STEP(0)
  REPORT_STEP(1)
  REPORT_STEP(2)
  :: atomic { last_epoch > 0 && (reported == 7 || bug == BUG_REBUILD_FROM_ONE_REPORT
                                 || IS_WITNESS(0) + IS_WITNESS(1) + IS_WITNESS(2) >= REPLICA_COUNT - 1) ->
       check(keeps_active_epoch, last_epoch >= active_epoch || MAY_HAVE_LOST_DATA);
       active_epoch = last_epoch;
       if
       :: !epoch[last_epoch].is_active ->
            is_rebuilt_from_proposal = true;
            epoch[last_epoch].proposed_standby_bit = epoch[last_epoch].start_standby_bit;
            epoch[last_epoch].restarted = 7
       :: else
       fi;
       rebuilt_epoch = reserved_epoch;
       is_record_lost = false;
       node[0].is_blocked = false; node[1].is_blocked = false; node[2].is_blocked = false;
       reported = 0; last_epoch = 0; reported_fence[0] = 0; reported_fence[1] = 0; reported_fence[2] = 0;
       break }
  od
}

/* The catalog may drop any node at any time, which includes every choice of the controller. The node stops its
 * replica, reads the record, asks both members, and deletes its data. It may then get a new, empty replica. */
#define IS_RECORD_WITHOUT(n) ((reserved_epoch == active_epoch || bug == BUG_REMOVE_DURING_EPOCH_CHANGE) \
  && (!IS_MEMBER(active_epoch, n) || bug == BUG_REMOVE_MEMBER))
/* Entries of one epoch and position have the same predecessors. */
#define HAS_PREFIX(m) (length == 0 || (node[m].durable_length >= length && node[m].log[length - 1] == last_entry))
#define REMOVAL_STEPS(m) \
  :: d_step { step == 0 && removal_count < MAX_REMOVALS \
              && (bug != BUG_REMOVE_WITHOUT_SECOND_CHECK || IS_RECORD_WITHOUT(m)) -> \
       removal_count++; n = m; step = 1 } \
  :: d_step { step == 3 && HAS(unreported, m) && (HAS_PREFIX(m) || bug == BUG_REMOVE_WITHOUT_MEMBER_REPORTS) -> \
       unreported = unreported & ~BIT(m) }

#if MAX_REMOVALS
proctype remove_replicas() {
  byte step, n, length, last_entry, unreported, removal_count, earlier_rollback_count;
end:
  do
  REMOVAL_STEPS(0)
  REMOVAL_STEPS(1)
  REMOVAL_STEPS(2)
  REMOVAL_STEPS(3)
  /* Stop. */
  :: d_step { step == 1 ->
       length = MIN(node[n].commit_length, node[n].durable_length);
       last_entry = (length == 0 -> 0 : node[n].log[length - 1]);
       start_incarnation(n, node[n].durable_length);
       node[n].is_blocked = true;
       step = 2 }
  /* Read the record. */
  :: d_step { step == 2 && (IS_RECORD_WITHOUT(n) || bug == BUG_REMOVE_WITHOUT_SECOND_CHECK) ->
       unreported = (BIT(epoch[active_epoch].primary) | epoch[active_epoch].proposed_standby_bit) & ~BIT(n);
       earlier_rollback_count = rollback_count;
       step = 3 }
  /* Delete. */
  :: d_step { step == 3 && unreported == 0 ->
       start_incarnation(n, 0);
       check(keeps_last_copy, rollback_count > earlier_rollback_count
         || HAS_PREFIX(0) || HAS_PREFIX(1) || HAS_PREFIX(2) || HAS_PREFIX(3));
       step = 0; n = 0; length = 0; last_entry = 0; earlier_rollback_count = 0 }
  /* A check fails, and the replica restarts. */
  :: d_step { step >= 2 ->
       start_incarnation(n, node[n].durable_length);
       step = 0; n = 0; length = 0; last_entry = 0; earlier_rollback_count = 0; unreported = 0 }
  od
}
#endif

init {
  atomic {
    c_code { bug = atoi(getenv("BUG")); };
#if !FIRST_START
    /* Epoch 1 is active, with primary 0 and standby 1. */
    d_step {
      reserved_epoch = 1; active_epoch = 1;
      E(0) = 1; E(1) = 1; E(2) = 1;
      start_epoch(0, 1);
      node[0].durable_length = 1; node[0].is_leading = true; node[0].is_primary = true;
      node[1].log[0] = 8; node[1].length = 1; node[1].durable_length = 1; node[1].is_following = true;
      epoch[1].acked[1] = 1; epoch[1].joined = BIT(0) | BIT(1);
      epoch[1].proposed_standby_bit = BIT(1); epoch[1].is_active = true;
      k = 1; confirm_entries(0, 1); serve_readers(1, 1); skip
    }
#endif
#if MAX_REMOVALS
    run run_node(0, 1, 2, 3); run run_node(1, 0, 2, 3); run run_node(2, 0, 1, 3); run run_node(3, 0, 1, 2);
    run remove_replicas();
#else
    run run_node(0, 1, 2, 2); run run_node(1, 0, 2, 2); run run_node(2, 0, 1, 1);
#endif
    run run_etcd();
#if LOSES_RECORD
    run rebuild_record()
#endif
  }
}

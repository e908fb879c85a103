/* Safety model of the rules that keep an etcd from an old backup from starting a pair that moves have replaced.
 *
 * Generation 1 places a log on the nodes 0 and 1. Generation 2 moves it to node 2. etcd is then restored to
 * generation 1, with the record of the old pair. Any three of the five nodes are a quorum. Node 0 stands for the
 * old pair, and nodes 3 and 4 have no replica. epoch_change.pml covers the epoch change itself.
 */

hidden byte bug;
#define BUG_RESERVATION_WITHOUT_QUORUM 1
#define BUG_QUORUM_ONLY_AT_START 2
#define BUG_RESERVATION_UNTIL_NEXT_READ 3
#define BUG_MOVE_WITHOUT_QUORUM 4
#define BUG_STARTING_NODE_COUNTS 5

#define NODE_COUNT 5
#define QUORUM 3

byte etcd_generation = 1;
bool is_restored, has_moved, has_lost_disks;

byte stored[NODE_COUNT] = 1;   /* in the data directory */
byte highest[NODE_COUNT] = 1;  /* in memory; 0 until a restarted node has read its data directory */

/* Of node 0. */
byte last_answer = 1;  /* etcd's generation in the last read; 0 if that failed */
bool has_session[NODE_COUNT];
bool had_quorum;       /* since its start */
bool has_seen_stale_etcd;

hidden byte keeps_old_pair_stopped;
#define check(property, condition) property = (condition); assert(property)

#define MAX(a, b) (a > b -> a : b)
#define HAS_QUORUM (1 + has_session[1] + has_session[2] + has_session[3] + has_session[4] >= QUORUM)
#define MOVE_COUNT ((stored[0] == 2) + (stored[1] == 2) + (stored[2] == 2) + (stored[3] == 2) + (stored[4] == 2))

inline end_sessions() {
  has_session[1] = false; has_session[2] = false; has_session[3] = false; has_session[4] = false
}

/* A read loads the stored catalog first, and stores a newer one. */
inline read_catalog(n) {
  stored[n] = MAX(stored[n], etcd_generation);
  highest[n] = MAX(highest[n], stored[n])
}

#define PEER_STEPS(n) \
  :: d_step { read_catalog(n) } \
  :: d_step { highest[n] = 0; has_session[n] = false } \
  :: d_step { has_session[n] = false } \
  /* A heartbeat to node 0. */ \
  :: d_step { highest[n] > 0 || bug == BUG_STARTING_NODE_COUNTS -> \
       has_session[n] = true; highest[0] = MAX(highest[0], highest[n]); had_quorum = had_quorum || HAS_QUORUM }

init {
  c_code { bug = atoi(getenv("BUG")); };
end:
  do
  PEER_STEPS(1)
  PEER_STEPS(2)
  PEER_STEPS(3)
  PEER_STEPS(4)
  :: d_step { read_catalog(0); last_answer = etcd_generation; has_seen_stale_etcd = last_answer < highest[0] }
  :: d_step { highest[0] = 0; last_answer = 0; had_quorum = false; has_seen_stale_etcd = false; end_sessions() }

  /* The controller starts the move, and its target creates the replica. */
  :: d_step { !is_restored -> etcd_generation = 2 }
  :: d_step { !is_restored && stored[2] == 2 && (MOVE_COUNT >= QUORUM || bug == BUG_MOVE_WITHOUT_QUORUM) ->
       has_moved = true }

  /* The old pair returns with old disks. */
  :: d_step { !has_lost_disks && stored[2] == 2 && stored[3] == 2 && stored[4] == 2 ->
       has_lost_disks = true; stored[0] = 1; stored[1] = 1; highest[0] = 0; highest[1] = 0;
       last_answer = 0; had_quorum = false; has_seen_stale_etcd = false; end_sessions() }

  /* During a restore, a read fails, and each session has a heartbeat or ends. */
  :: d_step { !is_restored && has_moved -> is_restored = true; etcd_generation = 1; last_answer = 0; end_sessions() }

  /* Node 0 swaps the record. */
  :: d_step { last_answer > 0 &&
       (last_answer >= highest[0] || (bug == BUG_RESERVATION_UNTIL_NEXT_READ && !has_seen_stale_etcd)) &&
       (HAS_QUORUM || bug == BUG_RESERVATION_WITHOUT_QUORUM || (bug == BUG_QUORUM_ONLY_AT_START && had_quorum)) ->
       check(keeps_old_pair_stopped, !is_restored) }
  od
}

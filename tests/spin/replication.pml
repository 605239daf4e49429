/*
 * Election, commit and the restart rule of src/copies/replication, for three copies.
 *
 * A vote or acknowledgement sits in a slot from when it is given until it is used, so it may be delayed for
 * any time, across its giver's restart too. A leader's own entries may be unsynced. An old disk is any prefix
 * of the log, with every later term and vote forgotten; an empty disk is the shortest such prefix. One disk at
 * a time is old. Pre-votes, timers and flow control only choose among these steps, so they are left out.
 *
 * With MARKS, a host keeps a boot mark through any restart, and a copy may resume on it until it has claimed a start.
 * Any copy that does not lead may then fetch a better log, as a candidate does from a third site.
 *
 * It asserts that a term has one leader, that a committed entry never changes, that every later leader has it,
 * and that it is on two disks whenever none is old, so that the next disk may be lost.
 *
 * Each of these weakens the rule, and must lead to a violation:
 *   ONE_PEER      join after hearing from one other copy
 *   ONE_ROUND     take the target from the first answers
 *   NO_PULL       join without reaching the target
 *   SECOND_VOTE   vote in the adopted term
 * And with MARKS:
 *   NO_POSITION   compare only the ballot with the mark
 *   NO_BALLOT     compare only the log
 *   LATE_MARK     write the mark some time after the promise
 *   FORGIVING     write a new mark from a disk that does not bear out the old one
 */

#ifndef TERMS
#define TERMS 2
#endif
#ifndef RESTARTS
#define RESTARTS 2
#endif
#define ENTRIES 2
#define NOBODY 3

mtype = { follower, candidate, leader, recovering };

typedef Copy {
  mtype role = follower;
  byte term;
  bool voted;
  byte log[ENTRIES + 1];  /* Terms, from index 1. */
  byte last;
  byte synced;
  byte acked[3];  /* By each peer, in this copy's term as leader. */
  bool has_vote;
  byte rounds[3];  /* How many times each peer has answered this incarnation. */
  byte target;
  bool is_proved;  /* Its disk bore out its mark as it started. */
  byte mark;       /* Only with LATE_MARK. Otherwise the mark is what the disk has, whenever it has one. */
}

Copy copy[3];
byte restarts;
byte forgetful = NOBODY;

/* What has happened, for the assertions alone. */
bool led[TERMS + 1];
byte committed[ENTRIES + 1];
byte committed_in[ENTRIES + 1];

hidden byte k;
hidden byte at;
hidden byte had_mark, noted;

#define end_of(c) (copy[c].log[copy[c].last] * (ENTRIES + 1) + copy[c].last)
#define me copy[self]
#define on_disk(c, index) (c == self -> me.synced >= index : me.acked[c] >= index)
#define may_commit(index) \
  (me.role == leader && me.log[index] == me.term && on_disk(0, index) + on_disk(1, index) + on_disk(2, index) >= 2)

#define holds(c, index) (copy[c].synced >= index && copy[c].log[index] == committed[index])
#define safe(index) (committed[index] == 0 || holds(0, index) + holds(1, index) + holds(2, index) >= 2)

/* The copies are alike, so they may as well make their first moves in order. */
#define has_moved(c) (copy[c].term > 0 || restarts > 0)

#ifdef ONE_ROUND
#define ROUNDS 1
#else
#define ROUNDS 2
#endif

#ifdef ONE_PEER
#define answered(round) (me.rounds[left] >= round || me.rounds[right] >= round)
#else
#define answered(round) (me.rounds[left] >= round && me.rounds[right] >= round)
#endif

#define answered_both (me.rounds[left] > 0 && me.rounds[right] > 0)

#ifdef NO_PULL
#define reached_target true
#else
#define reached_target (end_of(self) >= me.target)
#endif

inline forget_role() {
  for (k : 0 .. 2) { me.acked[k] = 0 }
  me.has_vote = false
}

inline adopt(new_term) {
  if
  :: new_term > me.term ->
    me.term = new_term;
    me.voted = false;
    forget_role();
    me.role = (me.role == recovering -> recovering : follower)
  :: else
  fi
}

inline keep_through(index) {
  me.last = index;
  me.synced = me.last;
  for (k : me.last + 1 .. ENTRIES) { me.log[k] = 0 }
}

/* Takes and syncs the first entry of `source` that this copy lacks. Leaves `at` where the two now agree. */
inline take_entry(source) {
  at = 0;
  do
  :: at < copy[source].last && me.log[at + 1] == copy[source].log[at + 1] -> at++
  :: else -> break
  od;
  if
  :: at < copy[source].last ->
    keep_through(at + 1);
    at++;
    me.log[at] = copy[source].log[at]
  :: else -> me.synced = me.last
  fi
}

/* A mark is one number: the ballot, and then the synced position. */
#define POSITIONS ((TERMS + 1) * (ENTRIES + 1))
#define disk_now ((me.term * 2 + me.voted) * POSITIONS + me.log[me.synced] * (ENTRIES + 1) + me.synced)
#ifdef LATE_MARK
#define mark_now me.mark
#else
#define mark_now disk_now
#endif
#ifdef FORGIVING
#define has_mark true
#else
#define has_mark (me.role != recovering || me.is_proved)
#endif
#ifdef NO_BALLOT
#define has_marked_ballot true
#else
#define has_marked_ballot (disk_now / POSITIONS == noted / POSITIONS)
#endif
#ifdef NO_POSITION
#define has_marked_position true
#else
#define has_marked_position (disk_now % POSITIONS >= noted % POSITIONS)
#endif

inline compare_with_mark() {
#ifdef MARKS
  me.is_proved = had_mark && has_marked_ballot && has_marked_position
#else
  skip
#endif
}

inline restart(kept) {
  restarts++;
  had_mark = has_mark;
  noted = mark_now;
  keep_through(kept);
  forget_role();
  me.role = recovering;
  for (k : 0 .. 2) { me.rounds[k] = 0 }
  me.target = 0
}

inline lose_disk(kept) {
  restart(kept);
  forgetful = self;
  me.term = me.log[me.last];
  me.voted = false;
  compare_with_mark()
}

inline commit(index) {
  for (k : 1 .. index) {
    assert(committed[k] == 0 || committed[k] == me.log[k]);
    committed[k] = me.log[k];
    if
    :: committed_in[k] == 0 || committed_in[k] > me.term -> committed_in[k] = me.term
    :: else
    fi;
    /* A later leader may have been elected already. */
    for (at : 0 .. 2) {
      assert(copy[at].role != leader || copy[at].term < me.term || copy[at].log[k] == committed[k])
    }
  }
  skip  /* A d_step cannot end in a loop. */
}

inline talk_to(peer) {
  if
  :: d_step {  /* Vote. */
      me.role != recovering && copy[peer].role == candidate && end_of(peer) >= end_of(self) &&
          (copy[peer].term > me.term || copy[peer].term == me.term && !me.voted) ->
      adopt(copy[peer].term);
      me.voted = true;
      me.synced = me.last;
      copy[peer].has_vote = true
    }
  :: d_step {  /* Follow. A recovering copy takes entries, but does not count. */
      copy[peer].role == leader && copy[peer].term >= me.term ->
      adopt(copy[peer].term);
      take_entry(peer);
      if
      :: me.role != recovering -> me.role = follower; forget_role(); copy[peer].acked[self] = at
      :: else
      fi
    }
  :: d_step {  /* Hear from a peer, which may itself be recovering. */
      me.role == recovering && me.rounds[peer] < ROUNDS && answered(me.rounds[peer]) ->
      copy[peer].acked[self] = 0;
      adopt(copy[peer].term);
      me.rounds[peer]++;
      me.is_proved = me.is_proved && !answered_both;
      if
      :: me.rounds[peer] == ROUNDS && end_of(peer) > me.target -> me.target = end_of(peer)
      :: else
      fi
    }
  :: d_step {  /* Pull, with no leader. */
      me.role == recovering && answered(ROUNDS) && end_of(peer) > end_of(self) ->
      adopt(copy[peer].term);
      take_entry(peer)
    }
#ifdef MARKS
  :: d_step {  /* Fetch. Votes for a log that is changing do not count. */
      (me.role == follower || me.role == candidate) && end_of(peer) > end_of(self) ->
      adopt(copy[peer].term);
      me.has_vote = false;
      take_entry(peer)
    }
#endif
  fi
}

active [3] proctype run_copy() provided (_pid == 0 || has_moved(_pid - 1)) {
  byte self = _pid;
  byte left = (self + 1) % 3;
  byte right = (self + 2) % 3;
end:
  do
  :: talk_to(left)
  :: talk_to(right)
  :: d_step {  /* Stand. */
      me.role != recovering && me.term < TERMS ->
      adopt(me.term + 1);
      me.voted = true;
      me.synced = me.last;
      me.role = candidate
    }
  :: d_step {  /* Win. */
      me.role == candidate && me.has_vote ->
      me.role = leader;
      me.has_vote = false;
      assert(!led[me.term]);
      for (k : 1 .. ENTRIES) { assert(committed[k] == 0 || committed_in[k] > me.term || me.log[k] == committed[k]) }
      led[me.term] = true
    }
  :: d_step { me.role == leader && me.last < ENTRIES -> me.last++; me.log[me.last] = me.term }
  :: d_step { me.synced < me.last -> me.synced++ }
  :: d_step { may_commit(1) -> commit(1) }
  :: d_step { may_commit(2) -> commit(2) }
  :: d_step { forgetful == NOBODY -> assert(safe(1) && safe(2)) }
  :: d_step { restarts < RESTARTS -> restart(me.synced); compare_with_mark() }
  :: d_step { restarts < RESTARTS && forgetful != self -> restart(me.synced); me.role = follower; me.is_proved = false }  /* Vouched. */
  :: d_step { restarts < RESTARTS && (forgetful == NOBODY || forgetful == self) -> lose_disk(0) }
  :: d_step { restarts < RESTARTS && (forgetful == NOBODY || forgetful == self) && me.synced > 0 -> lose_disk(1) }
#ifdef LATE_MARK
  :: d_step { has_mark -> me.mark = disk_now }
#endif
  :: d_step {  /* Resume on the mark. */
      me.role == recovering && me.is_proved ->
      me.role = follower;
      me.is_proved = false;
      for (k : 0 .. 2) { me.rounds[k] = 0 }
      forgetful = (forgetful == self -> NOBODY : forgetful)
    }
  :: d_step {  /* Join. */
      me.role == recovering && answered(ROUNDS) && reached_target ->
      me.role = follower;
#ifndef SECOND_VOTE
      me.voted = true;
#endif
      me.target = 0;
      for (k : 0 .. 2) { me.rounds[k] = 0 }
      forgetful = (forgetful == self -> NOBODY : forgetful)
    }
  od
}

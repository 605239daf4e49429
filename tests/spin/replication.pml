/*
 * Election, commit and the restart rule of src/copies/replication, for three copies.
 *
 * A vote or acknowledgement sits in a slot from when it is given until it is used, so it may be delayed for
 * any time, across its giver's restart too. A leader's own entries may be unsynced. An old disk is any prefix
 * of the log, with every later term and vote forgotten; an empty disk is the shortest such prefix. One disk at
 * a time is old. Pre-votes, the naming of an heir, timers and flow control only choose among these steps, so they
 * are left out: any candidate may be an heir, and fetch a better log without standing afresh.
 *
 * It asserts that a term has one leader, that a committed entry never changes, that every later leader has it,
 * and that it is on two disks whenever none is old, so that the next disk may be lost.
 *
 * Each of these weakens the rule, and must lead to a violation:
 *   ONE_PEER      join after hearing from one other copy
 *   ONE_ROUND     take the target from the first answers
 *   NO_PULL       join without reaching the target
 *   SECOND_VOTE   vote in the adopted term
 *   NO_TAIL       vote for an heir that has not fetched what it lacks
 *
 * With LEASES it follows what a lease lets out, in place of commits. Such an entry is only in two memories. It
 * asserts that each later leader has the entry, or is bound by the lease, or follows on from one that was. A
 * leader is bound unless it and its voter are both whole. Old and vouched disks are left out, for the search to
 * fit in memory. These must lead to a violation:
 *   BLIND_TO_VOTER     go by the leader's own wholeness alone
 *   WHOLE_AT_JOIN      be whole after a restart, whatever the others say of themselves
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
  byte voted_for = NOBODY;  /* If it was a peer. */
  byte log[ENTRIES + 1];  /* Terms, from index 1. */
  byte last;
  byte synced;
  byte acked[3];  /* By each peer, in this copy's term as leader. */
  bool has_vote;
  byte rounds[3];  /* How many times each peer has answered this incarnation. */
  byte target;
#ifdef LEASES
  bool whole = true;
  byte whole_by;  /* It rests on the log through here. */
  bool voter_was_whole;
  bool peer_doubted;
#endif
}

Copy copy[3];
byte restarts;
byte forgetful = NOBODY;

/* What has happened, for the assertions alone. */
bool led[TERMS + 1];
byte committed[ENTRIES + 1];
byte committed_in[ENTRIES + 1];
#ifdef LEASES
byte let_out[TERMS + 1];  /* The last entry of its own that each term's leader let out. */
bool bound[TERMS + 1];
#endif

hidden byte k;
hidden byte at;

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

#ifdef NO_PULL
#define reached_target true
#else
#define reached_target (me.log[me.synced] * (ENTRIES + 1) + me.synced >= me.target)
#endif

#ifdef NO_TAIL
#define may_vote_for(c) true
#else
#define may_vote_for(c) (end_of(c) >= end_of(self))
#endif

#ifdef LEASES
#define leases(statements) statements
#define commits(statements) skip
#else
#define leases(statements) skip
#define commits(statements) statements
#endif

#ifdef BLIND_TO_VOTER
#define is_bound (!me.whole)
#else
#define is_bound (!me.whole || !me.voter_was_whole)
#endif

#ifdef WHOLE_AT_JOIN
#define lost_nothing true
#else
#define lost_nothing (!me.peer_doubted)
#endif

#define bound_after(t, index) (me.log[index] > t && bound[me.log[index]])
#define honours(t) (let_out[t] == 0 || me.log[let_out[t]] == t || is_bound || bound_after(t, 1) || bound_after(t, 2))

inline become_whole() {
  me.whole_by = (me.whole -> me.whole_by : me.last);
  me.whole = true
}

inline forget_role() {
  for (k : 0 .. 2) { me.acked[k] = 0 }
  me.has_vote = false;
  leases(me.voter_was_whole = false)
}

inline adopt(new_term) {
  if
  :: new_term > me.term ->
    me.term = new_term;
    me.voted = false;
    me.voted_for = NOBODY;
    forget_role();
    me.role = (me.role == recovering -> recovering : follower)
  :: else
  fi
}

inline keep_through(index) {
  me.last = index;
  me.synced = (me.synced < index -> me.synced : index);
  leases(me.whole = me.whole && me.whole_by <= index; me.whole_by = (me.whole -> me.whole_by : 0));
  for (k : me.last + 1 .. ENTRIES) { me.log[k] = 0 }
}

/* Takes the first entry of `source` that this copy lacks, and syncs it unless LEASES. Leaves `at` where the two now agree. */
inline take_entry(source) {
  at = 0;
  do
  :: at < copy[source].last && me.log[at + 1] == copy[source].log[at + 1] -> at++
  :: else -> break
  od;
  if
  :: at < copy[source].last ->
    keep_through(at);
    at++;
    me.last = at;
    me.log[at] = copy[source].log[at]
  :: else
  fi;
  commits(me.synced = me.last)
}

inline restart(kept) {
  restarts++;
  leases(me.whole = false; me.peer_doubted = false);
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
  me.voted_for = NOBODY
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

/* Its answer may arrive at any later time, so the entry counts as let out at once. */
inline hold_for(peer) {
  let_out[me.term] = (me.log[at] == me.term && at > let_out[me.term] -> at : let_out[me.term]);
  if
  :: at == copy[peer].last && me.log[at] == me.term -> become_whole()
  :: else
  fi
}

inline talk_to(peer) {
  if
  :: d_step {  /* Vote. */
      me.role != recovering && copy[peer].role == candidate && may_vote_for(peer) &&
          (copy[peer].term > me.term || copy[peer].term == me.term && (!me.voted || me.voted_for == peer)) ->
      adopt(copy[peer].term);
      me.voted = true;
      me.voted_for = peer;
      me.synced = me.last;
      leases(copy[peer].voter_was_whole = me.whole);
      copy[peer].has_vote = true
    }
  :: d_step {  /* Follow. A recovering copy takes entries, but does not count. */
      copy[peer].role == leader && copy[peer].term >= me.term ->
      adopt(copy[peer].term);
      take_entry(peer);
      if
      :: me.role != recovering ->
        me.role = follower;
        forget_role();
        commits(copy[peer].acked[self] = at);
        leases(hold_for(peer))
      :: else
      fi
    }
  :: d_step {  /* Hear from a peer, which may itself be recovering. */
      me.role == recovering && me.rounds[peer] < ROUNDS && answered(me.rounds[peer]) ->
      copy[peer].acked[self] = 0;
      adopt(copy[peer].term);
      me.rounds[peer]++;
      leases(me.peer_doubted = me.peer_doubted || me.rounds[peer] == ROUNDS && !copy[peer].whole);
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
  :: d_step {  /* An heir fetches, and must then ask for its vote again. */
      me.role == candidate && copy[peer].role != leader && end_of(peer) > end_of(self) ->
      adopt(copy[peer].term);
      me.has_vote = false;
      take_entry(peer)
    }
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
      leases(for (k : 1 .. me.term - 1) { assert(honours(k)) }; bound[me.term] = is_bound);
      led[me.term] = true
    }
  :: d_step { me.role == leader && me.last < ENTRIES -> me.last++; me.log[me.last] = me.term; leases(become_whole()) }
  :: d_step { me.synced < me.last -> me.synced++ }
#ifndef LEASES
  :: d_step { may_commit(1) -> commit(1) }
  :: d_step { may_commit(2) -> commit(2) }
  :: d_step { forgetful == NOBODY -> assert(safe(1) && safe(2)) }
#endif
  :: d_step { restarts < RESTARTS -> restart(me.synced) }
#ifndef LEASES
  :: d_step { restarts < RESTARTS && forgetful != self -> restart(me.synced); me.role = follower }  /* Vouched. */
  :: d_step { restarts < RESTARTS && (forgetful == NOBODY || forgetful == self) -> lose_disk(0) }
  :: d_step { restarts < RESTARTS && (forgetful == NOBODY || forgetful == self) && me.synced > 0 -> lose_disk(1) }
#endif
  :: d_step {  /* Join. */
      me.role == recovering && answered(ROUNDS) && reached_target ->
      me.role = follower;
#ifndef SECOND_VOTE
      me.voted = true;
      me.voted_for = NOBODY;
#endif
      leases(if :: lost_nothing -> become_whole() :: else fi; me.peer_doubted = false);
      me.target = 0;
      for (k : 0 .. 2) { me.rounds[k] = 0 }
      forgetful = (forgetful == self -> NOBODY : forgetful)
    }
  od
}

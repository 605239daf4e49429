/*
 * Moving a copy, as in src/copies/replication/membership.hpp, on top of the election, commit and restart rule
 * of replication.pml. Machines 0 to 2 are the planned holders, and machine 3 takes the place of machine 2.
 *
 * The move may be decided at any time after the first commit. From then on any machine may learn of it at any
 * time, or never. Machine 2 never does, and runs on with its log. The newcomer's
 * is the one empty disk, so the two that stay lose no disk between the decision and its joining. Machine 2 and
 * the newcomer may.
 *
 * It asserts what replication.pml does, of the holders of the latest roster.
 *
 * Each of these weakens the mechanism, and must lead to a violation:
 *   NO_FENCE         a copy that knows of the move still hears the former holder
 *   UNSAVED_FENCE    a restart forgets the fence
 *   UNSTAMPED        a copy with an old disk hears from one that knows of the move, and does not learn of it
 *   ONE_STAYER       the newcomer joins after hearing from one other copy
 */

#ifndef TERMS
#define TERMS 2
#endif
#ifndef RESTARTS
#define RESTARTS 1
#endif
#define ENTRIES 2
#define OLD 2
#define NEW 3
#define NOBODY 4

mtype = { follower, candidate, leader, recovering, absent };

typedef Copy {
  mtype role;
  bool knows;  /* Of the move. */
  byte term;
  bool voted;
  byte log[ENTRIES + 1];  /* Terms, from index 1. */
  byte last;
  byte synced;
  byte acked[3];  /* By each other copy, in this one's term as leader. */
  bool has_vote;
  byte rounds[3];
  byte target;
}

Copy copy[4];
byte restarts;
byte forgetful = NOBODY;
bool decided;
bool filled;

bool led[TERMS + 1];
byte committed[ENTRIES + 1];
byte committed_in[ENTRIES + 1];

hidden byte k;
hidden byte at;

#define me copy[self]
#define place(machine) (machine == NEW -> OLD : machine)
#define end_of(c) (copy[c].log[copy[c].last] * (ENTRIES + 1) + copy[c].last)
#define on_disk(c, index) (c == place(self) -> me.synced >= index : me.acked[c] >= index)
#define may_commit(index) \
  (me.role == leader && me.log[index] == me.term && on_disk(0, index) + on_disk(1, index) + on_disk(2, index) >= 2)

#define holds(c, index) (copy[c].synced >= index && copy[c].log[index] == committed[index])
#define safe(index) \
  (committed[index] == 0 || holds(0, index) + holds(1, index) + (decided -> holds(NEW, index) : holds(OLD, index)) >= 2)

#ifdef NO_FENCE
#define admits(c, from) (from != NEW || copy[c].knows)
#else
#define admits(c, from) (from < OLD || (from == NEW) == copy[c].knows)
#endif

/* A frame from a later roster is not taken in before that roster is. */
#ifdef UNSTAMPED
#define hears(from) admits(self, from)
#else
#define hears(from) (admits(self, from) && (me.knows || !copy[from].knows || self == OLD))
#endif

#ifdef ONE_STAYER
#define answered(round) \
  (self == NEW -> me.rounds[left] >= round || me.rounds[right] >= round : me.rounds[left] >= round && me.rounds[right] >= round)
#else
#define answered(round) (me.rounds[left] >= round && me.rounds[right] >= round)
#endif

#define may_lose_disk \
  (restarts < RESTARTS && me.role != absent && (forgetful == NOBODY || forgetful == self) && (!decided || filled || self >= OLD))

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

inline begin_recovery() {
  for (k : 0 .. 2) { me.rounds[k] = 0 }
  me.target = 0
}

inline restart(kept) {
  restarts++;
  keep_through(kept);
  forget_role();
  me.role = recovering;
#ifdef UNSAVED_FENCE
  me.knows = self == NEW;
#endif
  begin_recovery()
}

inline lose_disk(kept) {
  restart(kept);
  forgetful = self;
  me.knows = self == NEW;
  me.term = me.log[me.last];
  me.voted = false
}

inline commit(index) {
  for (k : 1 .. index) {
    assert(committed[k] == 0 || committed[k] == me.log[k]);
    committed[k] = me.log[k];
    if
    :: committed_in[k] == 0 || committed_in[k] > me.term -> committed_in[k] = me.term
    :: else
    fi;
    for (at : 0 .. 3) {
      assert(copy[at].role != leader || copy[at].term < me.term || copy[at].log[k] == committed[k])
    }
  }
  skip
}

/* An answer reaches the peer only if that admits this machine. */
inline talk_to(peer) {
  if
  :: d_step {  /* Vote. */
      me.role != recovering && me.role != absent && hears(peer) && copy[peer].role == candidate &&
          end_of(peer) >= end_of(self) && (copy[peer].term > me.term || copy[peer].term == me.term && !me.voted) ->
      adopt(copy[peer].term);
      me.voted = true;
      me.synced = me.last;
      copy[peer].has_vote = copy[peer].has_vote || admits(peer, self)
    }
  :: d_step {  /* Follow. */
      me.role != absent && hears(peer) && copy[peer].role == leader && copy[peer].term >= me.term ->
      adopt(copy[peer].term);
      take_entry(peer);
      if
      :: me.role != recovering ->
        me.role = follower;
        forget_role();
        copy[peer].acked[place(self)] = (admits(peer, self) -> at : copy[peer].acked[place(self)])
      :: else
      fi
    }
  :: d_step {  /* Hear from a peer. */
      me.role == recovering && copy[peer].role != absent && hears(peer) && admits(peer, self) &&
          me.rounds[place(peer)] < 2 && answered(me.rounds[place(peer)]) ->
      copy[peer].acked[place(self)] = 0;
      adopt(copy[peer].term);
      me.rounds[place(peer)]++;
      if
      :: me.rounds[place(peer)] == 2 && end_of(peer) > me.target -> me.target = end_of(peer)
      :: else
      fi
    }
  :: d_step {  /* Pull, with no leader. */
      me.role == recovering && hears(peer) && answered(2) && end_of(peer) > end_of(self) ->
      adopt(copy[peer].term);
      take_entry(peer)
    }
  fi
}

proctype run_machine(byte self) {
  byte left = (place(self) + 1) % 3;
  byte right = (place(self) + 2) % 3;
  byte third = (self < OLD -> NEW : left);
end:
  do
  :: talk_to(left)
  :: talk_to(right)
  :: talk_to(third)
  :: d_step {  /* Stand. */
      me.role != recovering && me.role != absent && me.term < TERMS ->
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
  :: d_step { !decided && committed[1] != 0 && (forgetful == NOBODY || forgetful == OLD) -> decided = true }
  :: d_step {  /* Learn of the move, and save that after all earlier writes. */
      decided && !me.knows && self < OLD ->
      me.knows = true;
      me.synced = me.last;
      me.acked[OLD] = 0;
      begin_recovery()
    }
  :: d_step { decided && !me.knows && self == NEW -> me.knows = true; me.role = recovering }
  :: d_step { forgetful == NOBODY && (!decided || filled) -> assert(safe(1) && safe(2)) }
  :: d_step { restarts < RESTARTS && me.role != absent -> restart(me.synced) }
  :: d_step {  /* Vouched. */
      restarts < RESTARTS && me.role != absent && forgetful != self && (self != NEW || filled) ->
      restart(me.synced);
      me.role = follower
    }
  :: d_step { may_lose_disk -> lose_disk(0) }
  :: d_step { may_lose_disk && me.synced > 0 -> lose_disk(1) }
  :: d_step {  /* Join. */
      me.role == recovering && answered(2) && end_of(self) >= me.target ->
      me.role = follower;
      me.voted = true;
      begin_recovery();
      filled = filled || self == NEW;
      forgetful = (forgetful == self -> NOBODY : forgetful)
    }
  od
}

init {
  atomic {
    byte machine;
    for (machine : 0 .. 3) {
      copy[machine].role = (machine == NEW -> absent : follower);
      run run_machine(machine)
    }
  }
}

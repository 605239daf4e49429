/*
 * Who counts, in src/copies/replication: three copies, and two more processes that may take any copy's place while
 * the earlier one runs on. Logs and votes are left to replication.pml.
 *
 * A new process has an empty roster. One copy at a time is replaced, but an earlier process never ends, and
 * any process of a copy may get what is meant for that copy.
 *
 * It asserts that no two pairs of processes that have none in common each take the other's word.
 *
 * Each of these weakens the rule, and must lead to a violation:
 *   ONE_CLAIM     join once one other copy has the claim
 *   NO_EXCHANGE   learn nothing of the third copy from an answer
 */

#define PROCESSES 5

typedef Process {
  byte copy;
  bool joined;
  byte roster[3];
  bool asked[3];
  bool claimed[3];
  bool chosen;
}

Process process[PROCESSES];
byte started = 3;

#define P(p) process[p]
#define takes(p, q) (P(q).roster[P(q).copy] >= P(p).roster[P(q).copy])
#define pair(p, q) (P(p).joined && P(q).joined && P(p).copy != P(q).copy && takes(p, q) && takes(q, p))
#define apart(p, q, r, s) !(pair(p, q) && pair(r, s) || pair(p, r) && pair(q, s) || pair(p, s) && pair(q, r))

#define me P(started - 1)
#define left ((me.copy + 1) % 3)
#define right ((me.copy + 2) % 3)
#define third(p) (3 - me.copy - P(p).copy)

#ifdef ONE_CLAIM
#define shut_out (me.claimed[left] || me.claimed[right])
#else
#define shut_out (me.claimed[left] && me.claimed[right])
#endif

inline learn(which, number) {
  if
  :: number > me.roster[which] -> me.roster[which] = number; me.claimed[left] = false; me.claimed[right] = false
  :: else
  fi
}

inline talk_to(peer) {
  d_step {
    !me.joined && peer < started && P(peer).copy != me.copy && takes(started - 1, peer) ->
    learn(P(peer).copy, P(peer).roster[P(peer).copy]);
#ifndef NO_EXCHANGE
    learn(third(peer), P(peer).roster[third(peer)]);
#endif
    me.asked[P(peer).copy] = true;
    if
    :: me.chosen -> P(peer).roster[me.copy] = me.roster[me.copy]; me.claimed[P(peer).copy] = true
    :: !me.chosen && P(peer).roster[me.copy] > me.roster[me.copy] -> me.roster[me.copy] = P(peer).roster[me.copy]
    :: else
    fi
  }
}

inline replace(which) {
  d_step { me.joined && started < PROCESSES -> started++; me.copy = which }
}

init {
  byte p;
  byte c;
  d_step {
    for (p : 0 .. 2) {
      P(p).copy = p;
      P(p).joined = true;
      for (c : 0 .. 2) { P(p).roster[c] = 1 }
    }
    skip
  }
end:
  do
  :: replace(0)
  :: replace(1)
  :: replace(2)
  :: talk_to(0)
  :: talk_to(1)
  :: talk_to(2)
  :: talk_to(3)
  :: d_step { !me.joined && !me.chosen && me.asked[left] && me.asked[right] -> me.chosen = true; me.roster[me.copy]++ }
  :: d_step { !me.joined && shut_out -> me.joined = true }
  :: assert(apart(0, 1, 2, 3) && apart(0, 1, 2, 4) && apart(0, 1, 3, 4) && apart(0, 2, 3, 4) && apart(1, 2, 3, 4))
  od
}

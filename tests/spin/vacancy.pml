/*
 * Vacating a place and filling it, as in src/copies/replication/vacancy.hpp. Machines 0 and 1 stay. Machine 2 has the
 * third place, and machine 3 may be named for it. A machine that has lost the place runs on with its log.
 *
 * Elections are left to replication.pml, so any two machines that have joined and hear each other commit at once.
 * Who witnessed whom is left to witness.pml: a tried backup does not count, and a sound disk may not while
 * another is old.
 *
 * One disk at a time is wiped or swapped for a backup, and the newcomer's empty disk is not that one. A backup has
 * the last vacancy, naming or claim that any disk has had. A tried one has a vacancy or a holder from a bench. One
 * that has only heard of a start there still counts.
 *
 * A vouched process goes on as the last one that finished its claim, or else starts like any other. So a vouch adds
 * no step here.
 *
 * It asserts that every pair that could commit has the earlier commit.
 *
 * Each of these weakens the rule, and must lead to a violation:
 *   ONE_FENCE          call the place vacant before the follower has closed it
 *   NO_CATCH_UP        ...or before both have all that is committed
 *   NO_FENCE           go on hearing the process of a closed place
 *   OWN_WORD           excuse a peer by one's own disk alone
 *   TRUST_TRIED        excuse a peer by a disk that does not count
 *   DEAF_TO_DOUBTED    take no warning from a disk that does not count
 *   ONE_CLAIM          fill the place once one other copy has the claim
 *   FORMER_HOLDER      count the answer of a machine that says itself that it has lost the place
 *   EARLY_NAMING       name a holder for a place that is not vacant
 *   ONE_NAMING         claim a place before both other disks name this holder
 *   FINAL_NAMING       let a naming outrank a later claim of the former holder
 *   UNTESTED_DISK      let a claim end a vacancy on a disk that may be old
 *   VOUCH_IN_VACANCY   let a vouch end a vacancy, with no claim
 *   VOUCH_IN_CLAIM     let a vouch finish a claim that only one other disk has
 */

#ifndef FAULTS
#define FAULTS 2
#endif
#ifndef CLOSINGS
#define CLOSINGS 1
#endif
#ifndef NAMINGS
#define NAMINGS 1
#endif
#define PLANNED 2
#define SPARE 3
#define NOBODY 4

/* A claim is odd, and the naming that counts as many starts is the even number below it. */
#define claim_above(start) ((start) / 2 * 2 + 3)
#ifdef FINAL_NAMING
#define naming_above(start) ((start) / 2 * 2 + 4)
#else
#define naming_above(start) ((start) / 2 * 2 + 2)
#endif
#define BENCH 15

/* A place is one number, and the greater is the later. */
#define OPEN 0
#define CLOSING 1
#define VACANT 2
#define place_of(start, stage, holder) ((start) * 8 + (stage) * 2 + (holder) - PLANNED)
#define start_of(place) ((place) / 8)
#define stage_of(place) ((place) / 2 % 4)
#define holder_of(place) ((place) % 2 + PLANNED)
#define FIRST place_of(1, OPEN, PLANNED)

mtype = { absent, asking, claiming, joined };

typedef Machine {
  bool has_entry;
  bool tried;
  bool blank;
  byte roster[3];
  byte place;

  mtype step;
  byte start;
  byte heard;    /* The latest place on any disk that has answered. */
  byte trusted;  /* The latest on one that counts. */
  bool answered[3];
  bool assured;  /* The other stayer had joined, and the vacancy stood on its disk. */
  byte follower_has;
}

Machine machine[4];
byte faults, closings, namings;
byte forgetful = NOBODY;
byte past[3];  /* For backups. */
bool committed;

hidden byte own, said, next;

#define M(m) machine[m]
#define me M(self)
#define slot(m) (m == SPARE -> PLANNED : m)
#define later(a, b) (a > b -> a : b)
#define other ((self + 1) % 2)
#define stands(m, stage) (stage_of(M(m).place) == stage && start_of(M(m).place) == M(m).roster[PLANNED])

#define is_closed_to(m, number) (number == start_of(M(m).place) && stage_of(M(m).place) != OPEN)
#define is_outdone(m, from) (M(from).start < M(m).roster[slot(from)])
#ifdef NO_FENCE
#define is_shut_out(m, from) is_outdone(m, from)
#else
#define is_shut_out(m, from) (is_outdone(m, from) || from >= PLANNED && is_closed_to(m, M(from).start))
#endif
#define names(m, holder) (holder < PLANNED || holder_of(M(m).place) == holder)
#define addresses(m, to) (to < PLANNED || holder_of(later(M(m).heard, M(m).place)) == to)
#define hears(m, from) (names(m, from) && !is_shut_out(m, from))
#define paired(a, b) (M(a).step == joined && M(b).step == joined && hears(a, b) && hears(b, a))

#define has_claimed_at(m) (!M(m).tried && names(m, self) && stage_of(M(m).place) == OPEN && M(m).place != FIRST)
#ifdef ONE_NAMING
#define is_named true
#else
#define is_named (names(0, self) && names(1, self) || has_claimed_at(0) || has_claimed_at(1))
#endif
#ifdef UNTESTED_DISK
#define takes_claim(m) names(m, self)
#define changes_places(m) true
#else
#define takes_claim(m) \
  (self < PLANNED || M(m).blank || \
   (M(m).step == joined -> names(m, self) : !stands(m, VACANT) && (names(m, self) || stage_of(M(m).heard) == OPEN)))
#define changes_places(m) (M(m).step == joined)
#endif

#ifdef OWN_WORD
#define is_excused stands(self, VACANT)
#else
#define is_excused (me.assured || stage_of(me.trusted) == VACANT && me.trusted >= me.heard)
#endif
#define assures(m) (M(m).step == joined && stands(m, VACANT))
#define has_heard_third (me.answered[PLANNED] && holder_of(me.trusted) == holder_of(me.heard))
/* The second round of answers is part of the step that joins. */
#define still_stands(m) (me.answered[m] && addresses(m, self) && (M(m).step != joined || M(m).start <= me.roster[m]))
#ifdef ONE_CLAIM
#define has_heard_stayers (me.answered[0] || me.answered[1])
#else
#define has_heard_stayers (still_stands(0) && still_stands(1))
#endif
#define has_heard_all (self < PLANNED -> me.answered[other] && (has_heard_third || is_excused) : has_heard_stayers)

#define may_fail (faults < FAULTS && me.step != absent)
#define may_lose (may_fail && (forgetful == NOBODY || forgetful == self))

/* What a disk says of the third place. A later start in its roster has ended any closure. */
#define said_by(m) \
  (M(m).roster[PLANNED] > start_of(M(m).place) && stage_of(M(m).place) != OPEN \
       -> place_of(start_of(M(m).place), VACANT + 1, holder_of(M(m).place)) : M(m).place)

inline start_over(m) {
  M(m).assured = false;
  M(m).answered[0] = false;
  M(m).answered[1] = false;
  M(m).answered[2] = false
}

inline restart() {
  start_over(self);
  me.step = asking;
  me.start = 0;
  me.heard = said_by(self);
  me.trusted = (me.blank -> 0 : me.place);
  me.follower_has = 0
}

inline set_place(m, news) {
  M(m).place = later(M(m).place, news);
  M(m).roster[PLANNED] = later(M(m).roster[PLANNED], start_of(M(m).place))
}

inline restore(stored) {
  faults++;
  forgetful = self;
  me.has_entry = false;
  me.tried = false;
  me.blank = false;
  me.roster[0] = 1;
  me.roster[1] = 1;
  me.roster[2] = 1;
  me.place = 0;
  set_place(self, stored);
  restart()
}

inline wipe() {
  restore(FIRST);
  me.blank = true;
  me.trusted = 0;
  me.step = (self == SPARE -> absent : asking)
}

inline learn_start(m, which, number) {
  if
  :: which != slot(m) && number > M(m).roster[which] -> M(m).roster[which] = number; M(m).follower_has = 0; start_over(m)
  :: else
  fi
}

inline note(from, counts) {
  if
  :: self < PLANNED && said > me.heard && holder_of(said) != holder_of(me.heard) -> start_over(self)
  :: else
  fi;
  me.heard = later(me.heard, said);
  me.trusted = (counts -> later(me.trusted, M(from).place) : me.trusted)
}

/* The peer stores the claim, and reports. A claim that is too low is made again. */
inline ask(peer, counts) {
  if
  :: is_outdone(peer, self) || self >= PLANNED && is_closed_to(peer, me.start) ->
    me.start = claim_above(M(peer).roster[slot(self)]);
    start_over(self)
  :: else ->
    own = slot(self);
    learn_start(peer, own, me.start);
    if
    :: self >= PLANNED && changes_places(peer) -> set_place(peer, place_of(me.start, OPEN, self)); past[2] = M(peer).place
    :: else
    fi;
    if
    :: counts ->
      learn_start(self, 0, M(peer).roster[0]); learn_start(self, 1, M(peer).roster[1])
    :: else
    fi;
#ifdef DEAF_TO_DOUBTED
    said = (counts -> said_by(peer) : 0);
#else
    said = said_by(peer);
#endif
#ifdef TRUST_TRIED
    note(peer, !M(peer).blank);
#else
    note(peer, counts && !M(peer).blank);
#endif
    me.has_entry = me.has_entry || M(peer).has_entry;
    me.assured = me.assured || self < PLANNED && peer < PLANNED && assures(peer);
#ifdef FORMER_HOLDER
    me.answered[slot(peer)] = true
#else
    me.answered[slot(peer)] = addresses(self, peer)
#endif
  fi
}

#define can_ask(peer) \
  (me.step == claiming && slot(peer) != slot(self) && M(peer).step != absent && !me.answered[slot(peer)] && \
   addresses(self, peer) && addresses(peer, self) && takes_claim(peer))

inline talk_to(peer) {
  if
  :: d_step { can_ask(peer) -> ask(peer, !M(peer).tried) }
  :: d_step { can_ask(peer) && forgetful == self && M(peer).step == asking && !M(peer).has_entry -> ask(peer, false) }
  :: d_step {  /* Elect the better log, and commit. */
      self < PLANNED && self < peer && paired(self, peer) ->
      if
      :: peer >= PLANNED -> set_place(self, place_of(M(peer).start, OPEN, peer))
      :: else
      fi;
      assert(!committed || me.has_entry || M(peer).has_entry);
      committed = true;
      me.has_entry = true;
      M(peer).has_entry = true
    }
  :: d_step {  /* Hear of places. */
      me.step == joined && M(peer).step == joined && M(peer).place > me.place && hears(self, peer) ->
      set_place(self, M(peer).place)
    }
  :: d_step {  /* Be given an empty copy, on anybody's word. */
      me.step == absent && holder_of(M(peer).place) == self -> me.blank = true; set_place(self, M(peer).place); restart()
    }
  fi
}

proctype run_machine(byte self) {
end:
  do
  :: talk_to(0)
  :: talk_to(1)
  :: talk_to(2)
  :: talk_to(3)
  :: d_step { me.step == asking && !me.tried && is_named -> me.step = claiming; me.start = claim_above(me.roster[slot(self)]) }
  :: d_step {  /* Join. */
      me.step == claiming && has_heard_all ->
      next = (self < PLANNED -> me.trusted : place_of(me.start, OPEN, self));
      set_place(self, next);
      set_place(self, place_of(me.roster[PLANNED], OPEN, holder_of(me.place)));
      me.roster[slot(self)] = me.start;
      start_over(self);
      me.step = joined;
      me.blank = false;
      me.heard = 0;
      me.trusted = 0;
      forgetful = (forgetful == self -> NOBODY : forgetful)
    }
  :: d_step { self >= PLANNED && me.step == joined && names(self, self) && is_shut_out(self, self) -> restart() }

  :: d_step {  /* Close the place. */
      self < PLANNED && me.step == joined && !stands(self, CLOSING) && !stands(self, VACANT) && closings < CLOSINGS ->
      closings++;
      set_place(self, place_of(me.roster[PLANNED], CLOSING, holder_of(me.place)))
    }
  :: d_step {  /* The follower has the leader's place and log. */
      self < PLANNED && stage_of(me.place) != OPEN && paired(self, other) && said_by(other) <= me.place ->
#ifndef ONE_FENCE
      set_place(other, me.place);
#endif
#ifndef NO_CATCH_UP
      me.has_entry = me.has_entry || M(other).has_entry;
      M(other).has_entry = me.has_entry;
#endif
      me.follower_has = me.place
    }
  :: d_step { me.follower_has == me.place && stands(self, CLOSING) -> me.place = me.place + 2; past[0] = me.place }
  :: d_step {  /* Name the other machine. */
#ifdef EARLY_NAMING
      self < PLANNED && me.step == joined && stands(self, CLOSING) && namings < NAMINGS ->
#else
      me.follower_has == me.place && stands(self, VACANT) && namings < NAMINGS ->
#endif
      namings++;
      set_place(self, place_of(naming_above(start_of(me.place)), VACANT, PLANNED + SPARE - holder_of(me.place)));
      past[1] = me.place
    }

  :: d_step { may_fail -> faults++; restart() }
#ifdef VOUCH_IN_VACANCY
  :: d_step {
      may_fail && self == PLANNED && me.step == joined && closings > 0 && names(self, self) ->
      faults++; me.start = claim_above(me.start); set_place(self, place_of(me.start, OPEN, self))
    }
#endif
#ifdef VOUCH_IN_CLAIM
  :: d_step {
      may_fail && self == PLANNED && me.step == claiming && forgetful != self ->
      faults++; set_place(self, place_of(me.start, OPEN, self)); me.step = joined
    }
#endif
  :: d_step { may_lose -> wipe() }
  :: d_step { may_lose && self != SPARE -> restore(FIRST) }
  :: d_step { may_lose && self < PLANNED && past[0] != 0 -> restore(past[0]) }
  :: d_step { may_lose && self < PLANNED && past[1] != 0 -> restore(past[1]) }
  :: d_step { may_lose && self < PLANNED && past[2] != 0 -> restore(past[2]) }
  :: d_step { may_lose && self < PLANNED -> restore(FIRST); me.roster[PLANNED] = BENCH }
  :: d_step { may_lose && self < PLANNED -> restore(place_of(BENCH, VACANT, PLANNED)); me.tried = true }
  :: d_step { may_lose && self < PLANNED -> restore(place_of(BENCH, OPEN, SPARE)); me.tried = true }
  :: d_step { me.tried && M(other).step == joined -> faults--; wipe() }  /* Set the log aside. */
  od
}

init {
  byte m;
  atomic {
    for (m : 0 .. SPARE) {
      M(m).roster[0] = 1;
      M(m).roster[1] = 1;
      set_place(m, FIRST);
      M(m).start = 1;
      M(m).step = (m == SPARE -> absent : joined)
    }
    for (m : 0 .. SPARE) { run run_machine(m) }
  }
}

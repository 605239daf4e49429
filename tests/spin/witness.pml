/*
 * Which logs count at a start, in src/copies/replication: a log counts only if another disk witnessed its writer.
 * Elections are left to replication.pml, so the real history is one line here, and a log is a length of it.
 *
 * One disk at a time is wiped, or swapped for a backup from the very beginning, or for one from a bench, where it
 * has heard of other starts, and may have written a log of any length. All benches use the same start numbers.
 * A bench's entries pass for real ones of the same position, so catching up does not remove them.
 *
 * It asserts that no commit lacks an earlier one or has a bench's entry. It also asserts that every log counts,
 * so that no operator is needed, unless a backup was restored, or a disk was wiped and a start was vouched for.
 *
 * Each of these weakens the rule, and must lead to a violation:
 *   NO_REFUSAL         go on without an unwitnessed log that is ahead
 *   NO_SETTING_ASIDE   let an unwitnessed log that is not ahead catch up
 *   NO_MARK            write after a vouch as the process before did
 *   INHERIT_ALL        take over the starts of an unwitnessed disk too
 *   INHERIT_NONE       take over no starts
 *   NO_FORGETTING      keep the starts that were found on the disk
 *   EARLY_WRITER       become the writer before the others have stored the start
 */

#ifndef COPIES
#define COPIES 3
#endif
#ifndef FAULTS
#define FAULTS 2
#endif
#define ENTRIES 1
#define NOBODY 3

mtype = { asking, claiming, vouched, writing, joined };

/* A start is one bit. A copy's first start is FIRST, and each later one has the next bit. */
#define BENCH 1
#define FIRST 2

typedef Disk {
  byte length;
  bool foreign;  /* It holds a bench's entries. */
  byte wrote_as;
  byte starts[COPIES];
}

typedef Process {
  mtype step;
  byte start;
  byte heard[COPIES];
}

Disk disk[COPIES];
Process process[COPIES];
byte forgetful = NOBODY;
byte faults;

/* What has happened, for the assertions alone. */
byte committed;
bool any_restore, any_wipe, any_vouch;

hidden byte k;

#define left(c) ((c + 1) % COPIES)
#define right(c) ((c + COPIES - 1) % COPIES)
#define either(test, c) (test(left(c), c) || test(right(c), c))
#define both(test, c) (test(left(c), c) && test(right(c), c))

#define unwritten(other, c) (disk[other].wrote_as == 0)
#define witnessed(other, c) ((disk[other].starts[c] & disk[c].wrote_as) != 0)
#define counts(c) (process[c].step != asking || unwritten(c, c) || either(witnessed, c) || both(unwritten, c))
#define covers(other, c) (counts(other) && disk[other].length >= disk[c].length)
#ifdef NO_REFUSAL
#define refused(c) false
#define reached(other, c) (!counts(other) || disk[c].length >= disk[other].length)
#else
#define refused(c) (!counts(c) && !covers(left(c), c) && !covers(right(c), c))
#define reached(other, c) (disk[c].length >= disk[other].length)
#endif
#define none_refused (!refused(0) && !refused(1) && !refused(COPIES - 1))
#define stored(other, c) ((disk[other].starts[c] & process[c].start) != 0)
#define can_spare(other, c) (process[other].step == joined || !counts(other) && other > c)

#ifdef NO_SETTING_ASIDE
#define may_claim(c) true
#else
#define may_claim(c) counts(c)
#endif

#if defined(INHERIT_ALL)
#define inherits_from(c) true
#elif defined(INHERIT_NONE)
#define inherits_from(c) false
#else
#define inherits_from(c) counts(c)
#endif
#define writers_of(c) \
  (inherits_from(c) -> disk[c].starts[c] | (process[c].step == asking -> 0 : process[c].start) : 0)

#ifdef EARLY_WRITER
#define claim_is_stored(c) true
#else
#define claim_is_stored(c) both(stored, c)
#endif

/* The copies are alike, so the first fault may as well be that of copy 0. */
#define may_fail (faults < FAULTS && (self == 0 || faults > 0))
/* A log that is yet to be set aside is as good as lost. */
#define may_lose(c) \
  (may_fail && (forgetful == c || forgetful == NOBODY && counts(left(c)) && counts(right(c))))

#define me process[self]
#define mine disk[self]

inline erase(which) {
  for (k : 0 .. COPIES - 1) { disk[which].starts[k] = 0 }
  disk[which].length = 0;
  disk[which].foreign = false;
  disk[which].wrote_as = 0
}

inline restart(c) {
  process[c].heard[left(c)] = 0;
  process[c].heard[right(c)] = 0;
  process[c].step = asking
}

inline write_as(which, c, number) {
  disk[which].wrote_as = number;
  disk[which].starts[c] = disk[which].starts[c] | number
}

inline restore() {
  faults++;
  any_restore = true;
  forgetful = self;
  restart(self)
}

inline restore_first() {
  for (k : 0 .. COPIES - 1) { mine.starts[k] = FIRST }
  mine.wrote_as = FIRST;
  mine.length = 0;
  mine.foreign = false;
  restore()
}

inline hear_bench() {
  mine.starts[left(self)] = mine.starts[left(self)] | BENCH;
  mine.starts[right(self)] = mine.starts[right(self)] | BENCH
}

inline restore_tried(entries) {
  restore();
  hear_bench();
#ifndef NO_MARK
  write_as(self, self, BENCH);
#endif
  mine.length = entries;
  mine.foreign = true
}

inline take_log(from) {
  mine.length = disk[from].length;
  mine.foreign = mine.foreign || disk[from].foreign
}

inline talk_to(peer) {
  if
  :: d_step {  /* Have it store this start. */
      (me.step == claiming || me.step == vouched) && !stored(peer, self) ->
      disk[peer].starts[self] = disk[peer].starts[self] | me.start;
      process[peer].heard[self] = (process[peer].step == joined -> 0 : process[peer].heard[self] | me.start);
      if
      :: me.step == vouched && process[peer].step == joined -> mine.starts[peer] = mine.starts[peer] | process[peer].start
      :: else
      fi
    }
  :: d_step { me.step == writing && process[peer].step != asking && disk[peer].length > mine.length -> take_log(peer) }
  :: d_step {  /* Elect it, and commit its log. */
      me.step == joined && process[peer].step == joined && disk[peer].length >= mine.length ->
      take_log(peer);
      assert(!mine.foreign && mine.length >= committed);
      committed = mine.length
    }
  fi
}

proctype run_copy(byte self) {
end:
  do
  :: talk_to(left(self))
  :: talk_to(right(self))
  :: d_step {  /* Lead, and append. */
      me.step == joined && mine.length == committed && committed < ENTRIES &&
          disk[left(self)].length <= committed && disk[right(self)].length <= committed ->
      mine.length++
    }
  :: d_step {  /* Claim a start. */
      me.step == asking && none_refused && may_claim(self) ->
      mine.starts[left(self)] = mine.starts[left(self)] | writers_of(left(self));
      mine.starts[right(self)] = mine.starts[right(self)] | writers_of(right(self));
      me.start = me.start * 2;
      me.step = claiming
    }
  :: d_step { me.step == claiming && claim_is_stored(self) -> write_as(self, self, me.start); me.step = writing }
  :: d_step { me.step == vouched && either(stored, self) -> write_as(self, self, me.start); restart(self); me.step = joined }
  :: d_step {  /* Join. */
      me.step == writing && none_refused && reached(left(self), self) && reached(right(self), self) ->
#ifndef NO_FORGETTING
      mine.starts[left(self)] = me.heard[left(self)] | writers_of(left(self));
      mine.starts[right(self)] = me.heard[right(self)] | writers_of(right(self));
#endif
      restart(self);
      me.step = joined;
      forgetful = (forgetful == self -> NOBODY : forgetful)
    }
  :: d_step { !may_claim(self) && none_refused && can_spare(left(self), self) && can_spare(right(self), self) ->
      erase(self);  /* Set the log aside. */
      forgetful = self
    }
  :: d_step { !any_restore && !(any_wipe && any_vouch) -> assert(counts(self)) }

  :: d_step { may_fail -> faults++; restart(self) }
  :: d_step { may_fail -> faults++; restart(left(self)); restart(right(self)) }
  :: d_step { may_fail && self == 0 -> faults++; restart(0); restart(1); restart(COPIES - 1) }
  :: d_step {
      may_fail && forgetful != self ->
      faults++; any_vouch = true; restart(self); me.start = me.start * 2; me.step = vouched
    }
  :: d_step { may_lose(self) -> faults++; any_wipe = true; erase(self); forgetful = self; restart(self) }
  :: d_step { may_lose(self) -> restore_first() }
  :: d_step { may_lose(self) -> restore(); hear_bench() }
  :: d_step { may_lose(self) -> restore_tried(1) }
  :: d_step { may_lose(self) -> restore_tried(ENTRIES + 1) }
  od
}

init {
  byte c;
  atomic {
    for (c : 0 .. COPIES - 1) {
      for (k : 0 .. COPIES - 1) { disk[c].starts[k] = FIRST }
      disk[c].wrote_as = FIRST;
      process[c].start = FIRST;
      process[c].step = joined
    }
    for (c : 0 .. COPIES - 1) { run run_copy(c) }
  }
}

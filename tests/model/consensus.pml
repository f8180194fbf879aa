/* Settling, founding and changes of electors, for the model checker Spin. docs/consensus.md states
 * the rules and says how this model stands to the code.
 *
 * Time-outs, heartbeats and etcd's own quorum are left out, which only allows more: any node may
 * hear of any cut at any time, and an etcd that was once founded decides cuts for ever.
 *
 * NODES, CUTS and EPOCHS bound a run. ORDERS lets the operator go on without an elector, and then no
 * disk goes bad. Each PLANT_ name breaks one rule. */

#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define MAJORITY(votes, of) (2 * SIZE((votes) & (of)) > SIZE(of))

typedef Cut {
  byte epoch;
  byte tick;
  byte history; /* The set of this cut and those before it. */
  byte present; /* Sets of nodes. They are the same unless the cut changes the electors. */
  byte next
}

/* One attempt at founding, and the etcd that comes of it. */
typedef Founding {
  byte epoch;
  byte head;    /* The cut that the pledges state, and then the one that etcd holds. */
  byte awaited; /* The founders who have yet to promise. */
  byte imposed; /* The electors by an operator's order, or none. */
  byte votes;   /* For the head, from whoever has ever sent one. */
  bool has_cuts
}

/* Cut 0 stands for the history so far. It is settled, and its electors are nodes 0 to 2. */
Cut cut[CUTS + 1];
byte cuts = 1;
Founding founding[EPOCHS];
byte foundings = 1;
byte settled = BIT(0); /* The cuts that have had a quorum. */
byte ended;            /* The foundings that no node takes part in any more. */

byte disk[NODES];     /* The highest cut that the node has synced. */
byte promised[NODES] = 1; /* On its disk too. */
bool disk_lost;
bool changed; /* Some cut has changed the electors. */

#define POSITION(c) (cut[c].epoch * 16 + cut[c].tick)
#define ELECTORS(c) (cut[c].present | cut[c].next)
#define IS_QUORUM(votes, c) (MAJORITY(votes, cut[c].present) && MAJORITY(votes, cut[c].next))
#define FOUNDED(f) (f < foundings && founding[f].awaited == 0)
#define HEAD(f) founding[f].head

hidden byte a, b;

/* The invariant. A node follows the highest cut that it hears of, so that must never lead it away
 * from one that is settled. */
inline check() {
  for (a : 0 .. cuts - 1) {
    for (b : 0 .. cuts - 1) {
      assert(!HAS(settled, a) || POSITION(b) < POSITION(a) || HAS(cut[b].history, a))
    }
  }
}

inline decide(f, parent, present_electors, next_electors) {
  cut[cuts].epoch = founding[f].epoch;
  cut[cuts].tick = cut[parent].tick + 1;
  cut[cuts].history = cut[parent].history | BIT(cuts);
  cut[cuts].present = present_electors;
  cut[cuts].next = next_electors;
  HEAD(f) = cuts;
  founding[f].votes = 0;
  founding[f].has_cuts = true;
  printf("cut %d: epoch %d, after %d, electors %x then %x\n", cuts, founding[f].epoch, parent,
         cut[cuts].present, cut[cuts].next);
  cuts++;
  check()
}

/* Within an epoch a cut follows a settled one, and may add, drop or replace one elector. Nodes 0 to 2
 * start alike, so the first to go may as well be node 2. */
inline propose() {
  c = HEAD(f);
  select(set : 3 .. BIT(NODES) - 1);
  if
  :: (SIZE(set) == 2 || SIZE(set) == 3) && SIZE(set & cut[c].next) >= 2 &&
     (changed || (set & 3) == 3) ->
    changed = changed || set != cut[c].next;
    decide(f, c, cut[c].next, set)
  :: else
  fi
}

/* An epoch's first cut follows the pledged one or a higher one, and has its electorate. */
inline propose_first() {
  select(c : 0 .. cuts - 1);
  if
  :: POSITION(c) >= POSITION(HEAD(f)) && cut[c].epoch < founding[f].epoch ->
    set = founding[f].imposed;
    founding[f].imposed = 0;
    if
    :: set != 0 -> decide(f, c, set, set)
#ifdef PLANT_FIRST_CUT_SKIPS_OLD_ELECTORS
    :: else -> decide(f, c, cut[c].next, cut[c].next)
#else
    :: else -> decide(f, c, cut[c].present, cut[c].next)
#endif
    fi
  :: else
  fi
}

inline vote() {
  c = HEAD(f);
  if
  :: HAS(ELECTORS(c), n) && promised[n] <= cut[c].epoch && POSITION(disk[n]) <= POSITION(c) ->
    printf("node %d votes for cut %d\n", n, c);
    disk[n] = c;
    promised[n] = cut[c].epoch;
    founding[f].votes = founding[f].votes | BIT(n);
    if
    :: IS_QUORUM(founding[f].votes, c) -> settled = settled | BIT(c); founding[f].votes = 0; check()
    :: else
    fi
  :: else
  fi
}

inline begin_founding() {
  select(c : 0 .. cuts - 1);
  select(n : cut[c].epoch + 1 .. EPOCHS);
  founding[foundings].epoch = n;
  founding[foundings].head = c;
#ifdef PLANT_FOUNDERS_FROM_SETTINGS
  /* News of a change arrives without its cut, and the new voters found on what they have. */
  select(c : c .. cuts - 1);
  set = cut[c].next;
#else
  set = ELECTORS(c);
#endif
#ifdef ORDERS
  if
  :: select(n : 0 .. NODES - 1);
    set = (SIZE(set & ~BIT(n)) < 2 -> BIT(NODES) - 1 : set) & ~BIT(n);
    founding[foundings].imposed = set
  :: skip
  fi;
#endif
  founding[foundings].awaited = set;
  foundings++
}

/* A founder pledges the cut, and promises the epoch. It casts no vote in between. */
inline promise() {
  if
  :: HAS(founding[f].awaited, n) && promised[n] < founding[f].epoch &&
     POSITION(disk[n]) <= POSITION(HEAD(f)) ->
    printf("node %d pledges cut %d in founding %d, of epoch %d\n", n, HEAD(f), f, founding[f].epoch);
    promised[n] = founding[f].epoch;
    founding[f].awaited = founding[f].awaited & ~BIT(n)
  :: else
  fi
}

/* A node acts only on what it has synced, so a crash takes nothing that this model holds. */
inline crash() {
#ifdef PLANT_PROMISE_NOT_SYNCED
  promised[n] = cut[disk[n]].epoch
#else
  skip
#endif
}

/* The less a disk holds, the more its node may do. So the oldest state stands for every old disk,
 * and for an empty one. */
inline lose_disk() {
  printf("node %d loses its disk\n", n);
  disk[n] = 0;
  promised[n] = 1;
  disk_lost = true
}

/* Status gives the all-clear once every node answers, and three electors vote for the head. */
inline all_clear() {
  c = HEAD(f);
  set = SIZE(cut[c].present & cut[c].next) == 3;
  for (n : 0 .. NODES - 1) { set = set && promised[n] <= cut[c].epoch }
  if
  :: set ->
    printf("all clear\n");
    for (n : 0 .. NODES - 1) {
      if
      :: HAS(ELECTORS(c), n) -> disk[n] = c; promised[n] = cut[c].epoch
      :: else
      fi
    }
    disk_lost = false;
    ended = (BIT(foundings) - 1) & ~BIT(f)
  :: else
  fi
}

init {
  byte f, n, c, set;
  d_step {
    cut[0].epoch = 1;
    cut[0].history = BIT(0);
    cut[0].present = 7;
    cut[0].next = 7;
    founding[0].epoch = 1;
    founding[0].has_cuts = true
  }
end:
  do
  :: atomic {
    if
    :: select(f : 0 .. foundings - 1);
      if
      :: HAS(ended, f) -> goto done
      :: else
      fi;
      if
      :: !FOUNDED(f) -> select(n : 0 .. NODES - 1); promise()
      :: FOUNDED(f) && !founding[f].has_cuts && cuts <= CUTS -> propose_first()
      :: founding[f].has_cuts && HAS(settled, HEAD(f)) && cuts <= CUTS -> propose()
      :: founding[f].has_cuts && !HAS(settled, HEAD(f)) -> select(n : 0 .. NODES - 1); vote()
      :: founding[f].has_cuts && HAS(settled, HEAD(f)) && disk_lost -> all_clear()
      :: else
      fi
    :: foundings < EPOCHS && cuts <= CUTS -> begin_founding()
    :: select(n : 0 .. NODES - 1); crash()
#ifndef ORDERS
    :: !disk_lost -> select(n : 0 .. NODES - 1); lose_disk()
#endif
    fi;
done:
    f = 0; n = 0; c = 0; set = 0
  }
  od
}

/* What the nodes hold.
 *
 * A set of nodes is a bit mask. So is a log: each entry has a bit of its own, and bits rise with the
 * term. Raft's order of logs is then the order of numbers, and a prefix is a subset. */

#define BIT(n)          (1 << (n))
#define HAS(set, n)     (((set) & BIT(n)) != 0)
#define WITHIN(a, b)    (((a) & (b)) == (a))
#define MAX(a, b)       ((a) > (b) -> (a) : (b))
#define COUNT(set)      (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define MAJORITY(set, voters) (COUNT((set) & (voters)) >= 2)

#if defined(SUSPEND) && !defined(DROP)
/* Node 0 leaves the voters at steps 1 and 2, but keeps its data. It is a learner at step 3, and votes again from step 4. */
#define OLD(step)       ((step) <= 1 || (step) >= 5 -> 7 : 6)
#define MEMBERS(step)   ((step) == 2 -> 6 : 7)
#define SUSPENDED(step) ((step) == 2 -> 1 : 0)
#define JOINER(step)    0
#define PROMOTES(step)  ((step) == 3)
#define HAS_LEFT(step)  ((step) == 2 && STEP(0) <= 2 && STEP(1) <= 2 && STEP(2) <= 2)
#define STAYING         6
#define NODES           3
#elif defined(DROP)
/* Node 0 is dropped first, by the joint configuration of step DROP. Node 3 is a learner before that if
 * DROP is 2, and after it if DROP is 1. At step 3 there are two voters and the learner, who then votes. */
#define OLD(step)       ((step) <= DROP -> 7 : ((step) < 5 -> 6 : 14))
#define MEMBERS(step)   (VOTERS(step) | ((step) >= (DROP == 2 -> 1 : 3) -> 8 : 0))
#define JOINER(step)    3
#define PROMOTES(step)  ((step) == 3)
#define HAS_LEFT(step)  ((step) > DROP)
#ifdef SUSPEND
/* It keeps its data until step 6 releases it, after its replacement has begun to vote. */
#define SUSPENDED(step) ((step) > DROP && (step) < 6 -> 1 : 0)
#endif
#else
/* A move takes three steps: a learner joins, both sets of voters rule, only the new one does.
 * The first move puts node 3 in the place of node 0, and the second puts node 0 back. */
#define OLD(step)       ((step) / 3 % 2 == 0 -> 7 : 14)
#define MEMBERS(step)   ((step) % 3 == 0 -> OLD(step) : 15)
#define JOINER(step)    (OLD(step) == 7 -> 3 : 0)
#define PROMOTES(step)  ((step) % 3 == 1)
#define HAS_LEFT(step)  ((step) == STEPS)
#endif
#ifndef NODES
#define NODES           (STEPS > 0 -> 4 : 3)
#define STAYING         MEMBERS(STEPS)
#endif
#ifndef SUSPEND
#define SUSPENDED(step) 0
#endif
#define LISTED(step)    (MEMBERS(step) | SUSPENDED(step))
#define NEW(step)       OLD((step) + 1)
#define VOTERS(step)    (OLD(step) | NEW(step))
#define QUORUM(set, step) (MAJORITY(set, OLD(step)) && MAJORITY(set, NEW(step)))

#define PER_TERM        (1 + STEPS + WRITES)
#define ENTRIES         (1 + TERMS * PER_TERM)
#define FIRST_OF(term)  (1 + ((term) - 1) * PER_TERM)
#define TERM_OF(e)      ((e) == 0 -> 0 : ((e) - 1) / PER_TERM + 1)

/* Entry 0 stands for the empty log. */
typedef Entry { int log; byte index; byte step; byte acks }
Entry entry[ENTRIES];

mtype = { FOLLOWER, CANDIDATE, LEADER };
mtype role[4] = FOLLOWER;
byte term[4], last[4], votes[4];
bool voted[4];
bool unsynced[4];               /* A leader sends its last entry before it has stored it. */

#define LOG(n)          entry[last[n]].log
#define STEP(n)         entry[last[n]].step

byte writes;
byte elected;                   /* The terms that have had a leader. No node knows this, */
int committed;                  /* nor this. */

mtype = { RUNNING, WAITING, ABSENT };
mtype state[4] = RUNNING;
byte floorTerm[4], floorLog[4];
bool lost[4];                   /* Found empty or damaged, and has not reached its floor since. */
byte recalled[4];               /* How far its log had come on the damaged disk, if it knows. */
byte buriedAt[4];               /* Its tombstone: the committed entry that showed its removal. */

/* What the answers have said so far. namedAt and voterAt hold the highest index at which a node was named, and suspendedAt that for node 0.
 * owed holds a node's own floor, or NO_FLOOR plus what a lost disk may have held, each until the best log
 * reaches it. best differs from log only without the rule left_out_log_ends_no_doubt. */
#define NO_FLOOR 128
#define ANYTHING 127
typedef Round { byte heard, lostDisks, idle, term, log, best, settled; byte owed[4], namedAt[4], voterAt[4], suspendedAt }
Round round[4];
byte idleBefore[4];             /* Those that could neither stand nor lead in its last whole round. */

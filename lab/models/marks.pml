/* The databases' marks as a floor for elections, on three nodes whose disks may all go back.
 * shard.pml shows that elections and floors are sound, so here each is a single step. Every entry is
 * an update and is committed at once, and a log is the set of its entries. */

#include "rules.pml"

#define BIT(n)       (1 << (n))
#define MAX(a, b)    ((a) > (b) -> (a) : (b))
#define WITHIN(a, b) (((a) & ~(b)) == 0)
#define NOBODY       3

/* The end of a log, as one number that is ordered as Raft orders logs. */
#define END(inTerm, index) ((inTerm) * 8 + (index))
#define BEST         MAX(end[0], MAX(end[1], end[2]))
#define IN_DOUBT(n)  (waiting[n] || floor[n] > BEST)
#define MOST_IN_DOUBT (IN_DOUBT(0) + IN_DOUBT(1) + IN_DOUBT(2) >= 2)
#define ACCEPTS(voter, n) (!waiting[voter] && end[n] >= end[voter] && end[n] >= floor[voter])
#define IS_OURS(db)  (marks_name_their_reign -> WITHIN(markLog[db], log[leader]) : markEnd[db] <= end[leader])

bool waiting[3];
byte term[3], end[3], log[3], floor[3];
byte copyTerm[3], copyEnd[3], copyLog[3];
bool copied[3];
byte leader = NOBODY, entries, restarts;

byte markEnd[2], markLog[2], holds[2];
byte committed;
byte excused;                             /* Was in no database that answered when it was lost. */
hidden byte deliveredIsKept, noDatabaseMixesPasts, noFalseWait, needed;

inline commit(me, peer) {
  log[me] = log[me] | BIT(entries); committed = committed | BIT(entries); entries++;
  end[me] = END(term[me], end[me] % 8 + 1);
  term[peer] = term[me]; end[peer] = end[me]; log[peer] = log[me]
}

/* `asked` is the set of databases that answer. */
inline learnFloor(me, asks, asked) {
  needed = MAX((asked & 1) * markEnd[0], (asked / 2) * markEnd[1]);
  if
  :: asks && MOST_IN_DOUBT && BEST < needed ->
     noFalseWait = log[0] != committed && log[1] != committed && log[2] != committed; assert(noFalseWait)
  :: else ->
     printf("%d takes its floor, with an answer from the databases %d\n", me, asked);
     if
     :: MOST_IN_DOUBT && asked != 0 -> excused = excused | (holds[0] | holds[1]) & ~((asked & 1) * holds[0] | (asked / 2) * holds[1])
     :: else
     fi;
     floor[me] = BEST; waiting[me] = false
  fi
}

proctype node(byte me) {
  do
  :: d_step { me < VICTIMS && !copied[me] && restarts < RESTARTS ->
       printf("%d is copied\n", me);
       copied[me] = true; copyTerm[me] = term[me]; copyEnd[me] = end[me]; copyLog[me] = log[me] }
  :: d_step { me < VICTIMS && restarts < RESTARTS ->
       printf("%d restarts\n", me);
       restarts++; waiting[me] = true; floor[me] = 0; leader = (leader == me -> NOBODY : leader) }
  :: d_step { restarts < RESTARTS && copied[me] ->
       printf("%d restarts on its copy\n", me);
       restarts++; waiting[me] = true; floor[me] = 0; leader = (leader == me -> NOBODY : leader);
       term[me] = copyTerm[me]; end[me] = copyEnd[me]; log[me] = copyLog[me] }
  od
}

proctype guard(byte me, asked) {
  do
  :: d_step { waiting[me] && (asked != 0 || !MOST_IN_DOUBT || !wait_for_a_database) ->
       learnFloor(me, marks_hold_elections, asked) }
  :: d_step { !waiting[me] && floor[me] > BEST && (asked != 0 || !MOST_IN_DOUBT) ->
       learnFloor(me, reviews_heed_marks, asked) }
  od
}

proctype link(byte me, peer) {
  do
  :: d_step { entries < ENTRIES && leader != me && ACCEPTS(me, me) && ACCEPTS(peer, me) ->
       term[me] = MAX(term[0], MAX(term[1], term[2])) + 1; leader = me;
       printf("%d leads in term %d, and commits with %d\n", me, term[me], peer);
       deliveredIsKept = WITHIN((holds[0] | holds[1]) & ~excused, log[me]); assert(deliveredIsKept);
       commit(me, peer) }
  :: d_step { entries < ENTRIES && leader == me && !waiting[peer] ->
       printf("%d commits with %d\n", me, peer); commit(me, peer) }
  od
}

proctype database(byte db) {
  do
  :: d_step { leader != NOBODY && IS_OURS(db) ->
       printf("%d marks database %d\n", leader, BIT(db));
       markEnd[db] = end[leader]; markLog[db] = log[leader] }
  :: d_step { leader != NOBODY && IS_OURS(db) && (markLog[db] == log[leader] || !mark_before_each_batch) ->
       printf("%d delivers to database %d\n", leader, BIT(db));
       noDatabaseMixesPasts = WITHIN(holds[db], log[leader]); assert(noDatabaseMixesPasts);
       holds[db] = log[leader] }
  od
}

init {
  byte n, m;
  atomic {
    readWithout();
    for (n : 0 .. 2) {
      run node(n); run link(n, (n + 1) % 3); run link(n, (n + 2) % 3);
      for (m : 0 .. ANSWERING) { run guard(n, m) }
    }
    run database(0); run database(1)
  }
}

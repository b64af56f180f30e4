// A wall clock that jumps, and a monotonic clock that runs fast or slow.
#include "shim.h"

#include <pthread.h>
#include <semaphore.h>
#include <sys/time.h>
#include <time.h>

static const int64_t SECOND_NS = 1000000000;
// No machine has been up since 2001, so a deadline's size tells which clock it is on.
static const time_t EARLIEST_WALL_SECONDS = 1000000000;
static const time_t FOREVER_SECONDS = 8000000000;

static int64_t start_ns;
static int64_t speed_percent = 100;

static int64_t to_ns(const struct timespec *time) {
  return time->tv_sec * SECOND_NS + time->tv_nsec;
}

static struct timespec from_ns(int64_t ns) {
  return ns < 0 ? (struct timespec){0} : (struct timespec){ns / SECOND_NS, ns % SECOND_NS};
}

__attribute__((constructor(102))) static void set_speed(void) {
  struct timespec now;
  REAL(clock_gettime)(CLOCK_MONOTONIC, &now);
  start_ns = to_ns(&now);
  if (LOAD(clock_speed_percent)) speed_percent = LOAD(clock_speed_percent);
}

// Of that much true time since the start, the part in which the clock has had its false speed.
static int64_t skewed_part(int64_t passed_ns) {
  int64_t righted_ns = LOAD(clock_righted_ns);
  if (righted_ns == 0 || passed_ns <= righted_ns - start_ns) return passed_ns;
  return righted_ns > start_ns ? righted_ns - start_ns : 0;
}

int clock_gettime(clockid_t clock, struct timespec *now) {
  int result = REAL(clock_gettime)(clock, now);
  if (result == 0 && clock == CLOCK_REALTIME) {
    *now = from_ns(to_ns(now) + LOAD(wall_offset_ns));
  } else if (result == 0 && clock == CLOCK_MONOTONIC && speed_percent != 100) {
    int64_t skewed_ns = skewed_part(to_ns(now) - start_ns);
    *now = from_ns(to_ns(now) - skewed_ns + skewed_ns / 100 * speed_percent);
  }
  return result;
}

int gettimeofday(struct timeval *restrict now, void *restrict zone) {
  (void)zone;
  struct timespec precise;
  clock_gettime(CLOCK_REALTIME, &precise);
  TIMESPEC_TO_TIMEVAL(now, &precise);
  return 0;
}

// The kernel keeps true time, so a deadline taken from a false clock is translated back.
static struct timespec true_deadline(const struct timespec *deadline) {
  if (deadline->tv_sec > FOREVER_SECONDS) return *deadline;
  if (deadline->tv_sec > EARLIEST_WALL_SECONDS) {
    return from_ns(to_ns(deadline) - LOAD(wall_offset_ns));
  }
  if (speed_percent == 100) return *deadline;
  int64_t skewed_ns = skewed_part((to_ns(deadline) - start_ns) / speed_percent * 100);
  return from_ns(to_ns(deadline) - skewed_ns / 100 * speed_percent + skewed_ns);
}

int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex,
                           const struct timespec *deadline) {
  // Asked without a version, some C libraries give the function for a layout of before 2003.
  static __typeof__(&pthread_cond_timedwait) real;
  if (!real) real = dlvsym(RTLD_NEXT, "pthread_cond_timedwait", "GLIBC_2.3.2");
  if (!real) real = REAL(pthread_cond_timedwait);
  struct timespec until = true_deadline(deadline);
  return real(condition, mutex, &until);
}

int pthread_cond_clockwait(pthread_cond_t *condition, pthread_mutex_t *mutex, clockid_t clock,
                           const struct timespec *deadline) {
  struct timespec until = true_deadline(deadline);
  return REAL(pthread_cond_clockwait)(condition, mutex, clock, &until);
}

int sem_timedwait(sem_t *semaphore, const struct timespec *deadline) {
  struct timespec until = true_deadline(deadline);
  return REAL(sem_timedwait)(semaphore, &until);
}

/* Preloaded, it stops a process's monotonic clock while the process is frozen, as a suspended machine's stops. */
#define _GNU_SOURCE
#include <pthread.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define SECOND 1000000000LL

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static long long last, skipped;

int clock_gettime(clockid_t clock, struct timespec *now) {
  if (clock != CLOCK_MONOTONIC) {
    return syscall(SYS_clock_gettime, clock, now);
  }
  pthread_mutex_lock(&lock);
  int result = syscall(SYS_clock_gettime, clock, now);
  long long nanos = now->tv_sec * SECOND + now->tv_nsec;
  if (last > 0 && nanos - last > 2 * SECOND) {
    skipped += nanos - last;
  }
  last = nanos;
  nanos -= skipped;
  pthread_mutex_unlock(&lock);
  now->tv_sec = nanos / SECOND;
  now->tv_nsec = nanos % SECOND;
  return result;
}

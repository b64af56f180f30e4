// Every sync of a node takes 1 ms, 150 ms while $SICK.slow exists, and for ever while $SICK.hung exists. It fails while $SICK.failing exists.
// The wall clock is ahead by as many seconds as $SICK.clock holds.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

static int is(const char *how) {
  char path[4096];
  snprintf(path, sizeof path, "%s.%s", getenv("SICK"), how);
  return access(path, F_OK) == 0;
}

static int late(const char *call, int fd) {
  usleep(is("slow") ? 150000 : 1000);
  while (is("hung")) usleep(20000);
  if (is("failing")) {
    errno = EIO;
    return -1;
  }
  return ((int (*)(int))dlsym(RTLD_NEXT, call))(fd);
}

int fsync(int fd) { return late("fsync", fd); }
int fdatasync(int fd) { return late("fdatasync", fd); }

static volatile long *ahead;

__attribute__((constructor)) static void map_clock(void) {
  char path[4096];
  snprintf(path, sizeof path, "%s.clock", getenv("SICK"));
  void *mapped = mmap(0, sizeof *ahead, PROT_READ, MAP_SHARED, open(path, O_RDONLY | O_CLOEXEC), 0);
  if (mapped == MAP_FAILED) abort();
  ahead = mapped;
}

int clock_gettime(clockid_t clock, struct timespec *now) {
  static int (*real)(clockid_t, struct timespec *);
  if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  int result = real(clock, now);
  if (!result && clock == CLOCK_REALTIME && ahead) now->tv_sec += *ahead;
  return result;
}

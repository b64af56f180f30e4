// Watches every change to the data folder, so that it can be refused, delayed or taken back.
// Writes through mmap or stdio are not seen; only logs and caches are written that way.
#include "shim.h"

#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <limits.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <unistd.h>

enum { STRIPES = 4093, AT_CURSOR = -1, HANG_POLL_MICROS = 5000 };
static const off_t TO_THE_END = INT64_MAX / 2;

static pthread_mutex_t *changing;
static pthread_mutex_t *syncing;

// PostgreSQL's forked processes write the same files, so they share these locks.
__attribute__((constructor(101))) static void make_locks(void) {
  changing = mmap(NULL, 2 * STRIPES * sizeof *changing, PROT_READ | PROT_WRITE,
                  MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (changing == MAP_FAILED) give_up("map the locks");
  syncing = changing + STRIPES;
  pthread_mutexattr_t shared;
  pthread_mutexattr_init(&shared);
  pthread_mutexattr_setpshared(&shared, PTHREAD_PROCESS_SHARED);
  for (int i = 0; i < 2 * STRIPES; i++) pthread_mutex_init(&changing[i], &shared);
}

static void crash_if_due(const char *path) {
  if (LOAD(crash_countdown) > 0 && fnmatch(control->crash_pattern, path, 0) == 0 &&
      __atomic_sub_fetch(&control->crash_countdown, 1, __ATOMIC_SEQ_CST) == 0) {
    kill(getpid(), SIGKILL);
  }
}

// Of the file that is_watched last saw on this thread.
static __thread bool has_no_room;

static bool is_in_data_folder(const char *path) {
  return strncmp(path, control->data_folder, strlen(control->data_folder)) == 0;
}

static bool is_watched(int fd, struct stat *file) {
  if (!control->data_folder[0] || fstat(fd, file) != 0) return false;
  if (!S_ISREG(file->st_mode) && !S_ISDIR(file->st_mode)) return false;
  char link[32], path[2 * PATH_BYTES] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, sizeof path - 2) < 0) return false;
  if (S_ISDIR(file->st_mode)) strcat(path, "/");
  if (!is_in_data_folder(path)) return false;
  crash_if_due(path);
  has_no_room = LOAD(writes_refused) && fnmatch(control->full_pattern, path, 0) == 0;
  return true;
}

// Unless it refuses the change, this leaves the file locked until end_change.
static bool begin_change(int fd, struct stat *file, off_t offset, off_t length, bool needs_space) {
  while (LOAD(writes_hang)) usleep(HANG_POLL_MICROS);
  pthread_mutex_lock(&changing[file->st_ino % STRIPES]);
  fstat(fd, file);
  if (offset == AT_CURSOR) {
    offset = fcntl(fd, F_GETFL) & O_APPEND ? file->st_size : lseek(fd, 0, SEEK_CUR);
  }
  if (needs_space && (has_no_room || (LOAD(disk_full) && offset + length > file->st_size))) {
    pthread_mutex_unlock(&changing[file->st_ino % STRIPES]);
    errno = ENOSPC;
    return false;
  }
  undo_save(fd, file, offset, length);
  return true;
}

static void end_change(int fd, const struct stat *file) {
  int error = errno;
  if (fcntl(fd, F_GETFL) & O_DSYNC) undo_settle(file, undo_mark(file));
  pthread_mutex_unlock(&changing[file->st_ino % STRIPES]);
  errno = error;
}

// The body of a function whose `call` changes `length` bytes of `fd` at `offset`.
#define CHANGE(fd, offset, length, needs_space, call)                     \
  struct stat file;                                                       \
  if (!is_watched(fd, &file)) return call;                                \
  if (!begin_change(fd, &file, offset, length, needs_space)) return -1;   \
  __auto_type result = call;                                              \
  end_change(fd, &file);                                                  \
  return result

// With 64-bit offsets, the function of this name is the same as the one without "64".
#define ALSO_64(name) __typeof__(name##64) name##64 __attribute__((alias(#name)))

static off_t total_length(const struct iovec *pieces, int count) {
  off_t length = 0;
  for (int i = 0; i < count; i++) length += pieces[i].iov_len;
  return length;
}

ssize_t write(int fd, const void *bytes, size_t length) {
  CHANGE(fd, AT_CURSOR, length, true, REAL(write)(fd, bytes, length));
}

ssize_t writev(int fd, const struct iovec *pieces, int count) {
  CHANGE(fd, AT_CURSOR, total_length(pieces, count), true, REAL(writev)(fd, pieces, count));
}

ssize_t pwrite(int fd, const void *bytes, size_t length, off_t offset) {
  CHANGE(fd, offset, length, true, REAL(pwrite)(fd, bytes, length, offset));
}
ALSO_64(pwrite);

ssize_t pwritev(int fd, const struct iovec *pieces, int count, off_t offset) {
  CHANGE(fd, offset, total_length(pieces, count), true, REAL(pwritev)(fd, pieces, count, offset));
}
ALSO_64(pwritev);

ssize_t sendfile(int fd, int from, off_t *from_offset, size_t length) {
  CHANGE(fd, AT_CURSOR, length, true, REAL(sendfile)(fd, from, from_offset, length));
}
ALSO_64(sendfile);

ssize_t copy_file_range(int from, off_t *from_offset, int fd, off_t *offset, size_t length,
                        unsigned flags) {
  CHANGE(fd, offset ? *offset : AT_CURSOR, length, true,
         REAL(copy_file_range)(from, from_offset, fd, offset, length, flags));
}

int ftruncate(int fd, off_t size) {
  CHANGE(fd, size, TO_THE_END, false, REAL(ftruncate)(fd, size));
}
ALSO_64(ftruncate);

int fallocate(int fd, int mode, off_t offset, off_t length) {
  CHANGE(fd, offset, length, !(mode & FALLOC_FL_PUNCH_HOLE),
         REAL(fallocate)(fd, mode, offset, length));
}
ALSO_64(fallocate);

static int sync_as_told(int fd, int (*real_sync)(int)) {
  while (LOAD(syncs_hang)) usleep(HANG_POLL_MICROS);
  if (LOAD(sync_delay_ms)) usleep(LOAD(sync_delay_ms) * 1000);
  if (!LOAD(syncs_fail)) return real_sync(fd);
  errno = EIO;
  return -1;
}

static int sync_folder(int fd, const struct stat *folder, int (*real_sync)(int)) {
  listing_draft(fd, folder);
  if (sync_as_told(fd, real_sync) != 0) return -1;
  listing_settle(folder);
  return 0;
}

static int sync_file(int fd, const struct stat *file, int (*real_sync)(int)) {
  pthread_mutex_t *lock = &changing[file->st_ino % STRIPES];
  pthread_mutex_lock(lock);
  off_t mark = undo_mark(file);
  pthread_mutex_unlock(lock);
  if (sync_as_told(fd, real_sync) != 0) return -1;
  pthread_mutex_lock(lock);
  undo_settle(file, mark);
  pthread_mutex_unlock(lock);
  return 0;
}

// Only this makes anything durable. sync_file_range promises nothing, so it is not replaced.
static int sync_watched(int fd, int (*real_sync)(int)) {
  struct stat file;
  if (!is_watched(fd, &file)) return real_sync(fd);
  pthread_mutex_lock(&syncing[file.st_ino % STRIPES]);
  int result = (S_ISDIR(file.st_mode) ? sync_folder : sync_file)(fd, &file, real_sync);
  pthread_mutex_unlock(&syncing[file.st_ino % STRIPES]);
  return result;
}

int fsync(int fd) { return sync_watched(fd, REAL(fsync)); }

int fdatasync(int fd) { return sync_watched(fd, REAL(fdatasync)); }

static bool has_room_rigged(const char *path) {
  char real[PATH_MAX + 1];
  if (!control->data_folder[0] || !(LOAD(disk_full) || LOAD(free_bytes))) return false;
  return realpath(path, real) && is_in_data_folder(strcat(real, "/"));
}

int statvfs(const char *restrict path, struct statvfs *restrict disk) {
  if (REAL(statvfs)(path, disk) != 0) return -1;
  if (has_room_rigged(path)) {
    fsblkcnt_t blocks = LOAD(disk_full) ? 0 : LOAD(free_bytes) / disk->f_frsize;
    if (blocks < disk->f_bavail) disk->f_bavail = disk->f_bfree = blocks;
  }
  return 0;
}
ALSO_64(statvfs);

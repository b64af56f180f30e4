// While the file $SLOW_WHILE exists, a read under $SLOW_FOLDER takes $SLOW_MICROS longer, as on a disk whose files have left the cache.
// Only a read that begins within 4 KiB after the end of its thread's last read of that file is free. No call fails.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

ssize_t read(int fd, void *into, size_t bytes) {
  static __thread int last_fd;
  static __thread off_t last_end;
  char entry[64], path[1024] = {0}, *folder = getenv("SLOW_FOLDER");
  snprintf(entry, sizeof entry, "/proc/self/fd/%d", fd);
  if (readlink(entry, path, sizeof path - 1) > 0 && !strncmp(path, folder, strlen(folder)) && !access(getenv("SLOW_WHILE"), F_OK)) {
    off_t at = lseek(fd, 0, SEEK_CUR);
    if (fd != last_fd || at < last_end || at > last_end + 4096) usleep(atol(getenv("SLOW_MICROS")));
    last_fd = fd, last_end = at + bytes;
  }
  return ((ssize_t (*)(int, void *, size_t))dlsym(RTLD_NEXT, "read"))(fd, into, bytes);
}

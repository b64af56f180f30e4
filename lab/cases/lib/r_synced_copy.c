// Keeps what a power cut would leave of each file named log-end: its content at its last sync, in log-end.synced.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static int sync_and_copy(const char *call, int fd) {
  char link[64], path[4096] = {0}, content[64];
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, sizeof path - 16) > 8 && !strcmp(path + strlen(path) - 8, "/log-end")) {
    int from = open(path, O_RDONLY), to = open(strcat(path, ".synced"), O_WRONLY | O_CREAT, 0600);
    ssize_t bytes = read(from, content, sizeof content);
    if (bytes < 0 || write(to, content, bytes) != bytes) _exit(1);
    close(from), close(to);
  }
  return ((int (*)(int))dlsym(RTLD_NEXT, call))(fd);
}

int fsync(int fd) { return sync_and_copy("fsync", fd); }
int fdatasync(int fd) { return sync_and_copy("fdatasync", fd); }

// Maps the control file when the process starts.
#include "shim.h"

#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

enum { SHIM_FAILED_EXIT_CODE = 97 };

static struct control no_faults;
struct control *control = &no_faults;

_Noreturn void give_up(const char *what) {
  fprintf(stderr, "fault shim: cannot %s: %m\n", what);
  _exit(SHIM_FAILED_EXIT_CODE);
}

__attribute__((constructor(101))) static void map_control_file(void) {
  const char *path = getenv("FENCEPOST_SHIM_CONTROL");
  if (!path) return;
  int fd = open(path, O_RDWR | O_CLOEXEC);
  if (fd < 0) give_up("open the control file");
  void *mapped = mmap(NULL, sizeof *control, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
  if (mapped == MAP_FAILED) give_up("map the control file");
  close(fd);
  control = mapped;
}

// A library that the harness preloads into nodes and stores, to make their disk, network and
// clocks misbehave. The programs themselves have no fault switches.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdbool.h>
#include <stdint.h>
#include <sys/stat.h>
#include <sys/types.h>

enum { PATH_BYTES = 1024, PORTS = 65536 };

// The file named by FENCEPOST_SHIM_CONTROL, which the harness changes while the process runs.
// ControlFile.java has the same layout.
struct control {
  int64_t wall_offset_ns;
  int64_t clock_speed_percent;  // Read once, at the start.
  int64_t clock_righted_ns;     // The true time from which it runs at true speed; 0 is never.
  int64_t disk_full;
  int64_t free_bytes;  // At most this much is reported free; 0 is off.
  int64_t writes_refused;
  int64_t writes_hang;
  int64_t syncs_hang;
  int64_t syncs_fail;
  int64_t sync_delay_ms;
  int64_t crash_countdown;  // Writes and syncs on files that match crash_pattern; 0 is off.
  int64_t listen_aside;     // Listen on 127.0.0.2, because a relay holds the ports of 127.0.0.1.
  char crash_pattern[PATH_BYTES];
  char full_pattern[PATH_BYTES];  // Writes to files that match fail while writes_refused is set.
  char data_folder[PATH_BYTES];  // Ends in a slash. Empty if the disk is left alone.
  char undo_folder[PATH_BYTES];
  uint16_t detours[PORTS];  // The port that a connection to 127.0.0.1 goes to instead, or 0.
};

extern struct control *control;

#define LOAD(field) __atomic_load_n(&control->field, __ATOMIC_ACQUIRE)

// The C library's own version of a function that the shim replaces.
#define REAL(name)                                 \
  ({                                               \
    static __typeof__(&name) real;                 \
    if (!real) real = dlsym(RTLD_NEXT, #name);     \
    real;                                          \
  })

// A shim that cannot do its work must not let a test pass.
_Noreturn void give_up(const char *what);

// undo.c. The caller keeps other changes to the file out while it saves, marks or settles.
void undo_save(int fd, const struct stat *file, off_t offset, off_t length);
off_t undo_mark(const struct stat *file);
void undo_settle(const struct stat *file, off_t mark);
void listing_draft(int fd, const struct stat *folder);
void listing_settle(const struct stat *folder);

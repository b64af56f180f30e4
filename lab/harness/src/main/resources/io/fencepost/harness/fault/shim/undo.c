// Keeps what is needed to take back every change that was not synced. After a simulated power
// loss, VolatileDisk.java does so. Everything is filed by inode, so renames and hard links need no care.
//
//   <inode>.undo     for a file: what it held before each change, and which changes were synced
//   <inode>.listing  for a folder: its entries when it was last synced, as "<inode> <name>" lines
#include "shim.h"

#include <dirent.h>
#include <fcntl.h>
#include <stdio.h>
#include <sys/sendfile.h>
#include <unistd.h>

enum { NAME_BYTES = PATH_BYTES + 64 };

// Followed by `length` bytes: what the file held at `offset`.
struct undo_record {
  int64_t synced_until;  // If above 0, this record only says that those before there are void.
  int64_t old_size;
  int64_t offset;
  int64_t length;
};

static char *name_of(char *name, const struct stat *file, const char *kind) {
  snprintf(name, NAME_BYTES, "%s/%lu.%s", control->undo_folder, file->st_ino, kind);
  return name;
}

static int open_journal(const struct stat *file, int flags) {
  char name[NAME_BYTES];
  int journal = open(name_of(name, file, "undo"), O_WRONLY | O_CREAT | O_CLOEXEC | flags, 0600);
  if (journal < 0) give_up("open an undo journal");
  lseek(journal, 0, SEEK_END);
  return journal;
}

static void append(int journal, struct undo_record record) {
  if (REAL(write)(journal, &record, sizeof record) != sizeof record) give_up("write a journal");
}

// The program's own descriptor may be open for writing only.
static int open_for_reading(int fd) {
  char name[NAME_BYTES];
  snprintf(name, sizeof name, "/proc/self/fd/%d", fd);
  int reader = open(name, O_RDONLY | O_CLOEXEC);
  if (reader < 0) give_up("read a data file");
  return reader;
}

void undo_save(int fd, const struct stat *file, off_t offset, off_t length) {
  off_t end = offset + length < file->st_size ? offset + length : file->st_size;
  // An empty file has no past. That also covers O_TRUNC, and an inode that is used again.
  int journal = open_journal(file, file->st_size == 0 ? O_TRUNC : 0);
  append(journal, (struct undo_record){0, file->st_size, offset, end > offset ? end - offset : 0});
  if (offset < end) {
    int reader = open_for_reading(fd);
    while (offset < end) {
      if (REAL(sendfile)(journal, reader, &offset, end - offset) <= 0) give_up("save old bytes");
    }
    close(reader);
  }
  close(journal);
}

off_t undo_mark(const struct stat *file) {
  char name[NAME_BYTES];
  struct stat journal;
  return stat(name_of(name, file, "undo"), &journal) == 0 ? journal.st_size : 0;
}

// What was written while the sync ran is not covered by it.
void undo_settle(const struct stat *file, off_t mark) {
  if (mark == 0) return;
  bool all_synced = undo_mark(file) == mark;
  int journal = open_journal(file, all_synced ? O_TRUNC : 0);
  if (!all_synced) append(journal, (struct undo_record){.synced_until = mark});
  close(journal);
}

void listing_draft(int fd, const struct stat *folder) {
  char name[NAME_BYTES];
  FILE *draft = fopen(name_of(name, folder, "draft"), "we");
  DIR *entries = fdopendir(open_for_reading(fd));
  if (!draft || !entries) give_up("list a folder");
  for (struct dirent *entry; (entry = readdir(entries));) {
    if (entry->d_name[0] != '.' || (entry->d_name[1] != 0 && entry->d_name[1] != '.')) {
      fprintf(draft, "%lu %s\n", entry->d_ino, entry->d_name);
    }
  }
  closedir(entries);
  fclose(draft);
}

void listing_settle(const struct stat *folder) {
  char draft[NAME_BYTES], listing[NAME_BYTES];
  if (rename(name_of(draft, folder, "draft"), name_of(listing, folder, "listing")) != 0) {
    give_up("keep a folder's listing");
  }
}

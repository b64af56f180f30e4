package io.fencepost.cli.repair;

/** Pages shrink when one fails, since the database's values may be far larger than the parts. */
final class PageSize {
  private final int most;
  private int size;

  PageSize(int most) {
    this.most = most;
    size = most;
  }

  int get() {
    return size;
  }

  void grow() {
    size = Math.min(most, size + size / 4 + 1);
  }

  void shrink() {
    size = Math.max(1, size / 4);
  }
}

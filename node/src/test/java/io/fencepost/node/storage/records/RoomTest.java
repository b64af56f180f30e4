package io.fencepost.node.storage.records;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RoomTest {
  private static final long GIB = 1 << 30;

  @Test
  void theFullerTheDiskTheLessIsLeftUncleaned() {
    assertThat(room(50, 50, 10).slack())
        .isGreaterThan(room(20, 80, 10).slack())
        .isGreaterThan(room(10, 90, 10).slack());
    assertThat(room(20, 80, 10).isTight()).isFalse();
    assertThat(room(10, 90, 10).isTight()).isTrue();
  }

  @Test
  void aSmallShardDoesNotToilForALargeDiskThatOthersHaveFilled() {
    Room room = room(400, 3_600, 1);

    assertThat(room.isTight()).isFalse();
    assertThat(room.slack()).isEqualTo(room(4_000, 1, 1).slack());
  }

  @Test
  void evenASmallShardTightensBeforeItsNodeRefusesWrites() {
    assertThat(room(4, 3_996, 0).isTight()).isTrue();
  }

  @Test
  void filesThatASnapshotHoldsFirstAskForAnotherAndThenStopTheCleaner() {
    Room room = room(10, 90, 10);
    room.snapshotTaken();

    room.cleanedAway(GIB / 2);
    assertThat(room.wantsSnapshot()).isTrue();
    assertThat(room.allowsCopying()).isTrue();

    room.cleanedAway(GIB / 2);
    assertThat(room.allowsCopying()).isFalse();

    room.snapshotTaken();
    assertThat(room.wantsSnapshot()).isFalse();
    assertThat(room.allowsCopying()).isTrue();
  }

  @Test
  void beforeTheFirstSnapshotNothingIsHeld() {
    Room room = room(10, 90, 10);

    room.cleanedAway(5 * GIB);

    assertThat(room.wantsSnapshot()).isFalse();
    assertThat(room.allowsCopying()).isTrue();
  }

  private static Room room(long freeGib, long usedGib, long ownGib) {
    Room room = new Room(() -> new Room.Disk(freeGib * GIB, usedGib * GIB));
    room.measure(ownGib * GIB);
    return room;
  }
}

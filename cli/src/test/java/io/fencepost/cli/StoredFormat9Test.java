package io.fencepost.cli;

class StoredFormat9Test extends StoredWithBackupTest {
  StoredFormat9Test() {
    super(StoredCluster.FORMAT_9);
  }
}

package io.fencepost.cli;

class StoredFormat8WithOneLogTest extends StoredWithBackupTest {
  StoredFormat8WithOneLogTest() {
    super(StoredCluster.FORMAT_8_WITH_ONE_LOG);
  }
}

package io.fencepost.cli;

class StoredFormat5Test extends StoredClusterTest {
  StoredFormat5Test() {
    super(StoredCluster.FORMAT_5);
  }
}

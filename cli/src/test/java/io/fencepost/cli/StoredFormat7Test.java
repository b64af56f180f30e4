package io.fencepost.cli;

class StoredFormat7Test extends StoredClusterTest {
  StoredFormat7Test() {
    super(StoredCluster.FORMAT_7);
  }
}

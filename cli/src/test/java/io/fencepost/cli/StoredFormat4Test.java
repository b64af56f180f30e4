package io.fencepost.cli;

class StoredFormat4Test extends StoredClusterTest {
  StoredFormat4Test() {
    super(StoredCluster.FORMAT_4);
  }
}

package io.fencepost.cli;

class StoredFormat8Test extends StoredClusterTest {
  StoredFormat8Test() {
    super(StoredCluster.FORMAT_8);
  }
}

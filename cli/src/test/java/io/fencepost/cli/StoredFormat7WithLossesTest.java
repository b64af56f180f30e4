package io.fencepost.cli;

class StoredFormat7WithLossesTest extends StoredClusterTest {
  StoredFormat7WithLossesTest() {
    super(StoredCluster.FORMAT_7_WITH_LOSSES);
  }
}

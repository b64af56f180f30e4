package io.fencepost.node.replication;

import io.fencepost.protocol.ReplicaMark;

/** What the two ends of a wire tell each other before anything else, and then now and again. */
interface Beats {
  /** Says nothing, and accepts everything. */
  Beats EMPTY =
      new Beats() {
        @Override
        public ReplicaMark own() {
          return ReplicaMark.getDefaultInstance();
        }

        @Override
        public boolean accept(ReplicaMark beat) {
          return true;
        }
      };

  ReplicaMark own();

  /** Takes the other end's. If it says no, nothing more may be sent or handled on that wire. */
  boolean accept(ReplicaMark beat);

  /** False if the address has led to some other node, as a name does that has just moved. */
  default boolean mayBeFrom(String address, ReplicaMark beat) {
    return true;
  }
}

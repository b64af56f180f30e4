package io.fencepost.node.replication;

import io.fencepost.node.health.FailureLatch;
import io.fencepost.node.transport.Echoes;
import io.fencepost.protocol.Echo;
import io.fencepost.protocol.ReplicaMark;

/** Carries the {@link Echoes} in the beats of the wires. Any thread may call. */
final class EchoBeats implements Beats {
  private final Roster roster;
  private final long self;
  private final Echoes echoes;

  EchoBeats(Roster roster, String selfAddress, Echoes.Memory notes, FailureLatch latch) {
    this.roster = roster;
    this.self = roster.fingerprintOf(selfAddress);
    echoes = new Echoes(this::isPeer, notes, latch);
  }

  @Override
  public ReplicaMark own() {
    return roster.beat().toBuilder().setSender(self).addAllEchoes(echoes.toldToAll()).build();
  }

  /** An earlier version names no sender, and another cluster's node is not in the roster. */
  @Override
  public boolean accept(ReplicaMark beat) {
    return echoes.hear(
        beat.getSender(),
        beat.getEchoesList().stream()
            .filter(each -> each.getPeer() == self)
            .findAny()
            .orElse(Echo.getDefaultInstance()));
  }

  @Override
  public boolean mayBeFrom(String address, ReplicaMark beat) {
    return beat.getSender() == 0 || beat.getSender() == roster.fingerprintOf(address);
  }

  private boolean isPeer(long node) {
    return node != self
        && roster.addresses().stream().anyMatch(address -> roster.fingerprintOf(address) == node);
  }
}

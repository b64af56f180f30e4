package io.fencepost.harness.check;

import io.fencepost.harness.workload.Draws;
import io.fencepost.harness.workload.Share;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Path;

/**
 * What callers and databases recorded. A machine first has that of its own clients and stores, and
 * then gets from all machines everything about one share of the entities.
 */
public record Evidence(History history, StoreContents stores) {
  /** Empty, until it has received from every machine. */
  public static Evidence about(Share entities, Draws draws, Path scratch) {
    return new Evidence(
        new History(Rows.inMemory(Operation.BYTES), entities),
        StoreContents.spilling(draws, scratch));
  }

  /** Writes what it has about these entities. {@code toNear} is for the callers' times. */
  public void send(Share entities, ClockMap toNear, DataOutputStream out) throws IOException {
    history.send(entities, toNear, out);
    stores.send(entities, out);
    out.flush();
  }

  /** Adds what one machine sent, and throws unless that came whole. Any thread may call it. */
  public void receive(DataInputStream in) throws IOException {
    history.receive(in);
    stores.receive(in);
  }
}

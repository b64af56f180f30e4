package io.fencepost.targets.store;

import static io.fencepost.targets.KeepingMarks.mark;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.targets.FenceOwner;
import io.fencepost.targets.KeepingKeys;
import io.fencepost.targets.KeepingMarks;
import io.fencepost.targets.Owner;
import io.fencepost.targets.Target;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreMarksTest implements KeepingMarks, KeepingKeys {
  @TempDir Path data;
  private final List<Target> targets = new ArrayList<>();
  private StoreServer server;

  @BeforeEach
  void start() throws IOException {
    server = StoreServer.start(data, "127.0.0.1:0", HistoryMode.FULL);
  }

  @AfterEach
  void stop() {
    targets.forEach(Target::close);
    server.close();
  }

  @Override
  public Target connectAs(FenceOwner owner) {
    Target target = DividedStore.connect(server.address(), owner);
    targets.add(target);
    return target;
  }

  @Test
  void marksOutlastARestartAndAreNoPartOfTheHistory() throws IOException {
    KeepingMarks.put(connectAs(new Owner(7, 1)), mark(0, 1));
    server.close();
    start();

    assertThat(connectAs(new Owner(7, 1)).marks().join()).containsExactly(mark(0, 1));
    List<Object> history = new ArrayList<>();
    try (StoreClient client = new StoreClient(server.address())) {
      client.history(0, true, history::add);
    }
    assertThat(history).isEmpty();
  }
}

package io.fencepost.raft.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.fencepost.raft.Members;
import io.fencepost.raft.Position;
import io.fencepost.raft.log.ShardIndex.Place;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PlacesTest {
  private static final class NoFile implements Disk.File {
    @Override
    public long size() {
      return 0;
    }

    @Override
    public void read(long offset, ByteBuffer into) {}

    @Override
    public void write(long offset, ByteBuffer from) {}

    @Override
    public void sync() {}

    @Override
    public void close() {}
  }

  private final Random random = new Random(1);
  private final Places places = new Places();

  @Test
  void itHoldsWhatAPlainListWouldThroughGrowthAndCutsAtBothEnds() {
    List<Place> plain = new ArrayList<>();
    for (int step = 0; step < 3_000; step++) {
      Consumer<List<Place>> change = anyChange(plain.size());
      change.accept(plain);
      change.accept(places);
      assertThat(places).isEqualTo(plain);
    }
  }

  @Test
  void aCutFromTheMiddleIsRefused() {
    places.addAll(List.of(anyPlace(), anyPlace(), anyPlace()));
    assertThatIllegalArgumentException().isThrownBy(() -> places.subList(1, 2).clear());
    assertThat(places).hasSize(3);
  }

  private Consumer<List<Place>> anyChange(int size) {
    int at = random.nextInt(size + 1);
    List<Place> more = Stream.generate(this::anyPlace).limit(1 + random.nextInt(300)).toList();
    return switch (random.nextInt(at < size ? 6 : 5)) {
      case 0 -> list -> list.subList(0, at).clear();
      case 1 -> list -> list.subList(at, size).clear();
      case 5 -> list -> list.set(at, more.get(0));
      default -> list -> list.addAll(more);
    };
  }

  private Place anyPlace() {
    return new Place(
        new Position(random.nextLong(), random.nextLong()),
        random.nextBoolean() ? Members.NOBODY : null,
        new Segment(random.nextLong(), 0, new NoFile(), 512),
        random.nextInt(),
        random.nextInt(),
        random.nextInt(),
        random.nextBoolean());
  }
}

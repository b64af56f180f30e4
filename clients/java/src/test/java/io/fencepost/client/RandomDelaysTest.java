package io.fencepost.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Code;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * The real client under seeded interleavings of calls, slow functions, timeouts, freezes, delayed
 * answers and lost leases. Whatever a call learns must have been the latest during that call.
 */
class RandomDelaysTest {
  private static final int SEEDS = Integer.getInteger("seeds", 2_000);
  private static final int STEPS = 300;
  private static final RuntimeException DECLINED = new IllegalArgumentException("declined");

  private enum Intent {
    WRITE,
    WRITE_NONSENSE,
    CHANGE_NOTHING,
    THROW
  }

  private final Map<Intent, Integer> answered = new EnumMap<>(Intent.class);

  @Test
  void noCallLearnsOfARecordThatWasNotTheLatestDuringIt() {
    for (int seed = 0; seed < SEEDS; seed++) {
      assertThat(new Run(seed, /* previews= */ false).play()).as("seed %d", seed).isEmpty();
    }
    assertThat(answered).containsOnlyKeys(Intent.values());
  }

  @Test
  void norDoesOneThatWorksAheadOnAPreviewWhichMayShowAnything() {
    for (int seed = 0; seed < SEEDS; seed++) {
      assertThat(new Run(seed, /* previews= */ true).play()).as("seed %d", seed).isEmpty();
    }
    assertThat(answered).containsOnlyKeys(Intent.values());
  }

  private final class Run extends ScriptedCluster {
    private final Random random;
    private final ModelLeader leader;
    private final Deque<Runnable> slowFunctions = new ArrayDeque<>();
    private final List<String> violations = new ArrayList<>();
    private int openCalls;

    Run(long seed, boolean previews) {
      random = new Random(seed);
      leader = new ModelLeader(first, previews ? random : null);
    }

    List<String> play() {
      for (int step = 0; step < STEPS; step++) {
        step();
      }
      // Left in peace, and with no time passing, every call must come to its end.
      for (int step = 0; openCalls > 0 && step < 10 * STEPS; step++) {
        leader.takeRequest();
        leader.deliverAnAnswer(random);
        finishSlowFunction();
      }
      if (openCalls > 0) {
        violations.add(openCalls + " calls never ended");
      }
      return violations;
    }

    private void step() {
      switch (random.nextInt(16)) {
        case 0, 1 -> new Update().begin();
        case 2 -> leader.letARivalWrite();
        case 3 -> finishSlowFunction();
        case 4 -> loop.advance(Duration.ofMillis(random.nextInt(8)));
        case 5 -> loop.freeze(Duration.ofMillis(random.nextInt(8)));
        case 6, 7, 8, 9 -> leader.deliverAnAnswer(random);
        default -> leader.takeRequest();
      }
    }

    private void finishSlowFunction() {
      if (!slowFunctions.isEmpty()) {
        slowFunctions.remove().run();
      }
    }

    /** One call, which makes up its mind anew at each run. */
    private final class Update {
      private final long latestAtStart = leader.latest();
      private Intent intent = Intent.WRITE;
      private long seen = -1;

      void begin() {
        openCalls++;
        Options options = random.nextInt(4) == 0 ? within(20) : Options.DEFAULTS;
        var unused =
            client.updateComposeAsync(PATIENT, options, this::run).whenComplete(this::ended);
      }

      private CompletableFuture<Change> run(EntityRecord record) {
        seen = record.version();
        intent = Intent.values()[random.nextInt(Intent.values().length)];
        if (random.nextInt(4) > 0) {
          return CompletableFuture.completedFuture(change());
        }
        return CompletableFuture.supplyAsync(this::change, slowFunctions::add);
      }

      private Change change() {
        return switch (intent) {
          case WRITE -> Change.put("lab", "1");
          case WRITE_NONSENSE -> Change.put(ModelLeader.BAD_DATABASE, "1");
          case CHANGE_NOTHING -> Change.none();
          case THROW -> throw DECLINED;
        };
      }

      private void ended(@Nullable Result result, @Nullable Throwable failure) {
        openCalls--;
        if (failure instanceof FencepostException own && !own.isRefusal(Code.INVALID)) {
          return; // A timeout says nothing about the record.
        }
        answered.merge(intent, 1, Integer::sum);
        int position = leader.versions.indexOf(seen);
        if (position < 0 || seen < latestAtStart) {
          violations.add(
              "%s rested on version %d, in a call begun at version %d"
                  .formatted(intent, seen, latestAtStart));
        } else if (!isAnswerToIntent(result, failure, position)) {
          violations.add("%s on version %d gave %s, %s".formatted(intent, seen, result, failure));
        }
      }

      private boolean isAnswerToIntent(
          @Nullable Result result, @Nullable Throwable failure, int position) {
        return switch (intent) {
          case WRITE ->
              result != null
                  && result.changed()
                  && leader.versions.indexOf(result.version()) == position + 1;
          case WRITE_NONSENSE -> failure instanceof RefusedException;
          case CHANGE_NOTHING -> new Result(seen, false).equals(result);
          case THROW -> DECLINED.equals(failure);
        };
      }
    }
  }
}

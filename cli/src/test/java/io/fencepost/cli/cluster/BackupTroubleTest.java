package io.fencepost.cli.cluster;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class BackupTroubleTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private Duration now = Duration.ZERO;
  private final BackupTrouble trouble =
      new BackupTrouble(
          new Ticker() {
            @Override
            public long read() {
              return now.toNanos();
            }
          });

  @Test
  void theWaitBeginsWhenATryHasFailedHoweverLongThatTook() {
    tryEndsAfter(600);
    tryEndsAfter(59);
    trouble.shardCopied();
    tryEndsAfter(600);
    tryEndsAfter(59);

    assertThatThrownBy(() -> tryEndsAfter(1)).hasMessageContaining("no leader");
  }

  @Test
  void aLongCopyThatBreaksOffBeginsItAnewOnceAndItsReasonStays() {
    tryEndsAfter(1);
    trouble.copyBrokeOff();
    tryEndsAfter(600);
    trouble.copyBrokeOff();
    trouble.note("It is damaged.");
    tryEndsAfter(59);

    assertThatThrownBy(() -> tryEndsAfter(1)).hasMessage("It is damaged.");
  }

  private void tryEndsAfter(int seconds) {
    now = now.plusSeconds(seconds);
    trouble.checkShorterThan(PATIENCE);
  }
}

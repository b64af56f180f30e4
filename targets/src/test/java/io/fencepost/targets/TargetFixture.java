package io.fencepost.targets;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Answer;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.Write;
import io.fencepost.targets.jdbc.Offers;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** What {@link TargetConformance} needs of a database, and a target on it for each test. */
public abstract class TargetFixture {
  Target target;

  /** Empty at a test's first call; later calls bring it back at the same address. */
  protected abstract void startDatabase() throws Exception;

  protected abstract void stopDatabase() throws Exception;

  /** After each test. A database that is slow to start may stay up. */
  protected void releaseDatabase() throws Exception {
    stopDatabase();
  }

  protected abstract Target connect();

  /** The entity's JSON as the database's own users see it, or "" if it has none. */
  protected abstract String valueOf(String entity);

  /** What {@link #valueOf} gives once that value is applied. */
  protected String asKept(String value) {
    return value;
  }

  protected boolean givesValuesBack() {
    return true;
  }

  @BeforeEach
  void start() throws Exception {
    startDatabase();
    target = connect();
  }

  @AfterEach
  void stop() throws Exception {
    target.close();
    releaseDatabase();
  }

  List<Answer> offer(Write... writes) {
    List<Write> batch = List.of(writes);
    return new Offers().settle(target, batch, target.apply(batch).join()).join();
  }

  List<HeldRow> pageAll(int mostRows) {
    List<HeldRow> all = new ArrayList<>();
    List<HeldRow> page = target.page("", mostRows, true).join();
    while (!page.isEmpty()) {
      assertThat(page).hasSizeLessThanOrEqualTo(mostRows);
      all.addAll(page);
      page = target.page(page.get(page.size() - 1).getEntity(), mostRows, true).join();
    }
    return all;
  }
}

package io.fencepost.targets.jdbc;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.fencepost.targets.jdbc.session.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** Switches a session between Fencepost's settings and the department's, where those differ. */
public final class Handover {
  /** What a statement runs under. */
  public enum Settings {
    OWN,
    /** The department's, but for those that a mapped table's values need on their way in. */
    FOR_TRIGGERS,
    /**
     * Fencepost's, or the department's if those are in force and make no difference to an UPDATE.
     */
    FOR_UPDATES,
    /** The department's, but for those that an answer needs to arrive whole. */
    FOR_READS,
    DEPARTMENTS
  }

  private final Map<Settings, String> statements;

  private final boolean updatesTakeEither;

  public Handover(Function<Settings, String> statement) {
    this(statement, /* updatesTakeEither= */ false);
  }

  public Handover(Function<Settings, String> statement, boolean updatesTakeEither) {
    this.updatesTakeEither = updatesTakeEither;
    statements = Maps.toMap(List.of(Settings.values()), statement::apply);
  }

  public String statementFor(Settings settings) {
    return requireNonNull(statements.get(settings));
  }

  Optional<Step> between(Settings from, Settings to) {
    return statementFor(from).equals(statementFor(to))
        ? Optional.empty()
        : Optional.of(Step.of(statementFor(to)));
  }

  /** Gives each step its settings, and ends with Fencepost's own. */
  public List<Step> around(List<Step> steps) {
    List<Step> all = new ArrayList<>();
    Settings present = Settings.OWN;
    for (Step step : steps) {
      if (!updatesTakeEither || step.settings() != Settings.FOR_UPDATES) {
        between(present, step.settings()).ifPresent(all::add);
        present = step.settings();
      }
      all.add(step);
    }
    between(present, Settings.OWN).ifPresent(all::add);
    return all;
  }
}

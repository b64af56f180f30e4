package io.fencepost.targets.jdbc;

import java.util.ArrayList;
import java.util.List;

/**
 * The statements that give a session the department's settings, and Fencepost's again. They are the
 * same if the settings are.
 */
record Handover(String toDepartment, String back) {
  /** Puts them around each run of the department's steps. */
  List<Step> around(List<Step> steps) {
    List<Step> all = new ArrayList<>();
    boolean isHandedOver = false;
    for (Step step : steps) {
      if (step.isDepartments() != isHandedOver && !toDepartment.equals(back)) {
        isHandedOver = step.isDepartments();
        all.add(Step.of(isHandedOver ? toDepartment : back));
      }
      all.add(step);
    }
    if (isHandedOver) {
      all.add(Step.of(back));
    }
    return all;
  }
}

package io.fencepost.node.api;

import com.linecorp.armeria.common.FlagsProvider;

/** What Armeria takes only for a whole process. It finds this class as a service. */
public final class ArmeriaFlags implements FlagsProvider {
  @Override
  public int priority() {
    return 0;
  }

  /** A query carries an entity's key, and never a file's name. */
  @Override
  public Boolean allowDoubleDotsInQueryString() {
    return true;
  }
}

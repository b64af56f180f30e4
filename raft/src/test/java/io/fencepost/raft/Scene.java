package io.fencepost.raft;

/** Gives a test short names for the nodes of its stage, which has three voters unless it asks. */
abstract class Scene {
  Stage stage = new Stage(3);
  Actor a = stage.a;
  Actor b = stage.b;
  Actor c = stage.c;
  Actor d = stage.d;
  Actor e = stage.e;

  void begin(int voters) {
    begin(voters, Stage.BY_HAND);
  }

  void begin(int voters, RaftSettings settings) {
    stage = new Stage(voters, settings);
    a = stage.a;
    b = stage.b;
    c = stage.c;
    d = stage.d;
    e = stage.e;
  }
}

<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.fencepost</groupId>
    <artifactId>fencepost</artifactId>
    <version>0.1.0</version>
  </parent>

  <artifactId>fencepost-raft</artifactId>
  <description>The replicated intent log: consensus, the restart guard and the node's log. No threads, clock, files or network.</description>

  <dependencies>
    <dependency>
      <groupId>com.google.guava</groupId>
      <artifactId>guava</artifactId>
    </dependency>
    <dependency>
      <groupId>com.google.protobuf</groupId>
      <artifactId>protobuf-java</artifactId>
    </dependency>
  </dependencies>
</project>

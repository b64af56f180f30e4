<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.fencepost</groupId>
    <artifactId>fencepost</artifactId>
    <version>0.1.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>fencepost-harness</artifactId>
  <description>Workloads, local clusters, faults, the history checker and the simulator.</description>

  <dependencies>
    <!-- Named here, because the client brings it without gRPC. -->
    <dependency>
      <groupId>io.fencepost</groupId>
      <artifactId>fencepost-protocol</artifactId>
    </dependency>
    <dependency>
      <groupId>io.fencepost</groupId>
      <artifactId>fencepost-client</artifactId>
    </dependency>
    <dependency>
      <groupId>io.fencepost</groupId>
      <artifactId>fencepost-core</artifactId>
    </dependency>
    <dependency>
      <groupId>io.fencepost</groupId>
      <artifactId>fencepost-raft</artifactId>
    </dependency>
    <dependency>
      <groupId>io.fencepost</groupId>
      <artifactId>fencepost-targets</artifactId>
    </dependency>
    <dependency>
      <groupId>io.fencepost</groupId>
      <artifactId>fencepost-testbed</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
    </dependency>
    <dependency>
      <groupId>it.unimi.dsi</groupId>
      <artifactId>fastutil-core</artifactId>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-transport</artifactId>
    </dependency>
  </dependencies>
</project>

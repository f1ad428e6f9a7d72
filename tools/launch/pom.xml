<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>tollgate</groupId>
    <artifactId>tollgate-parent</artifactId>
    <version>0.9.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>tollgate-launch</artifactId>
  <description>Starts, stops and harms validators' processes, on one machine or many</description>

  <dependencies>
    <dependency>
      <groupId>tollgate</groupId>
      <artifactId>tollgate-node</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>

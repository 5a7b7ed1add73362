# A group of five on one machine, to try Interlock. README.md, beside this file, says how.
name: interlock

x-member: &member
  build:
    context: ../..
    dockerfile: deploy/container/Dockerfile
    args:
      PG: ${PG:-15}
  init: true
  restart: on-failure
  # A member lets its transactions finish and shuts PostgreSQL down before it exits.
  stop_grace_period: 2m
  tmpfs:
    - /run/interlock:mode=1777

x-environment: &environment
  MEMBERS: member1:7432 member2:7432 member3:7432 member4:7432 member5:7432
  MEMORY: 1GB
  CORES: 2

services:
  member1:
    <<: *member
    environment: { <<: *environment, MEMBER_ID: 1 }
    ports: ["127.0.0.1:15431:5432", "127.0.0.1:18431:8432"]
    volumes: ["member1:/var/lib/interlock", "invitations:/var/lib/interlock-invitations"]
  member2:
    <<: *member
    environment: { <<: *environment, MEMBER_ID: 2 }
    ports: ["127.0.0.1:15432:5432", "127.0.0.1:18432:8432"]
    volumes: ["member2:/var/lib/interlock", "invitations:/var/lib/interlock-invitations"]
  member3:
    <<: *member
    environment: { <<: *environment, MEMBER_ID: 3 }
    ports: ["127.0.0.1:15433:5432", "127.0.0.1:18433:8432"]
    volumes: ["member3:/var/lib/interlock", "invitations:/var/lib/interlock-invitations"]
  member4:
    <<: *member
    environment: { <<: *environment, MEMBER_ID: 4 }
    ports: ["127.0.0.1:15434:5432", "127.0.0.1:18434:8432"]
    volumes: ["member4:/var/lib/interlock", "invitations:/var/lib/interlock-invitations"]
  member5:
    <<: *member
    environment: { <<: *environment, MEMBER_ID: 5 }
    ports: ["127.0.0.1:15435:5432", "127.0.0.1:18435:8432"]
    volumes: ["member5:/var/lib/interlock", "invitations:/var/lib/interlock-invitations"]

volumes:
  invitations:
  member1:
  member2:
  member3:
  member4:
  member5:

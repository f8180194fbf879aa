// What each node tells every other about itself, twenty times a second. Pledges take part in
// founding an epoch. The rest is not agreed on: it steers work, and never decides a report.
#pragma once

#include <cstdint>
#include <vector>

#include "cluster/compute/news.h"
#include "cluster/compute/state_news.h"
#include "cluster/consensus/news.h"
#include "cluster/ingest/news.h"
#include "cluster/peers/links.h"
#include "cluster/publish/news.h"
#include "cluster/status/news.h"
#include "cluster/ticks/news.h"
#include "cluster/upkeep/news.h"

namespace wam::cluster {

struct Heartbeat {
  // The mesh writes these.
  WallTime wall_clock;
  std::vector<NodeId> hears;
  LinkNews links;
  Position settings;
  std::uint64_t branch = 0;          // The last of their lineage.
  std::vector<Digest> descriptions;  // That it holds.
  // The furthest that it knows any publisher to have been. It does not fall when they go back.
  TickNumber ever_published = 0;

  // Each of these has one writer. See Mesh::claim().
  std::uint64_t life = 0;  // Drawn anew at each start of the node.
  AgentClocks agents;
  BlockCounts blocks;
  GatewayNews gateway;
  bool storing = true;
  LoadNews load;
  VoterNews voter;
  HistoryNews history;
  PastNews past;
  EngineNews engine;
  CheckpointNews checkpoint;
  TickNumber stored_checkpoint = 0;  // Its newest whose reports are all on a disk.
  StateNews states;
  FeedNews feed;
  StorageNews storage;
  MarginNews margin;
  ServiceNews service;
  Warmth warmth;
};

}  // namespace wam::cluster

#include "fuse/nodes/node_table.h"

#include <gtest/gtest.h>

namespace hlfs {
namespace {

class NodeTableTest : public testing::Test {
 protected:
  NodeId add_lookup(const std::string& name, uint64_t file_id, NodeVisibility visibility = NodeVisibility::kPublic) {
    Attributes file;
    file.set_file_id(file_id);
    file.set_type(type_);
    return nodes_.add_lookup(nodes_.get_node(kRootNodeId), name, file, visibility).id;
  }

  proto::FileType type_ = proto::FILE_TYPE_REGULAR;
  NodeTable nodes_;
};

TEST_F(NodeTableTest, NamesOfAFileShareOneNode) {
  const NodeId node_id = add_lookup("a", 7);
  EXPECT_EQ(add_lookup("b", 7), node_id);
  nodes_.remove_entry(kRootNodeId, "a");
  EXPECT_EQ(nodes_.find_entry(kRootNodeId, "a"), nullptr);
  EXPECT_EQ(nodes_.find_entry(kRootNodeId, "b"), &nodes_.get_node(node_id));
  nodes_.forget_lookups(node_id, 2);
  EXPECT_EQ(nodes_.get_entry_count(), 0);
}

TEST_F(NodeTableTest, EachNameOfADirectoryHasItsOwnNode) {
  type_ = proto::FILE_TYPE_DIRECTORY;
  EXPECT_EQ(add_lookup("a", 7), add_lookup("a", 7));
  EXPECT_NE(add_lookup("a", 7), add_lookup("b", 7));
}

TEST_F(NodeTableTest, NodeLivesUntilEveryLookupIsForgotten) {
  const NodeId node_id = add_lookup("a", 7);
  add_lookup("a", 7);
  nodes_.forget_lookups(node_id, 1);
  EXPECT_NE(nodes_.find_node(node_id), nullptr);
  nodes_.forget_lookups(node_id, 1);
  EXPECT_EQ(nodes_.get_entry_count(), 0);
  EXPECT_NE(add_lookup("a", 7), node_id);
}

TEST_F(NodeTableTest, ForgettingAReplacedFileKeepsItsSuccessor) {
  const NodeId replaced_id = add_lookup("latest", 7);
  const NodeId successor_id = add_lookup("tmp", 8);
  nodes_.move_entry(nodes_.get_node(successor_id), kRootNodeId, "tmp", nodes_.get_node(kRootNodeId), "latest");
  EXPECT_EQ(nodes_.get_node(replaced_id).file_id, 7);
  nodes_.forget_lookups(replaced_id, 1);
  EXPECT_EQ(add_lookup("latest", 8), successor_id);
  EXPECT_EQ(nodes_.find_entry(kRootNodeId, "tmp"), nullptr);
}

TEST_F(NodeTableTest, PublicNodeReturnsAfterPrivateNodes) {
  const NodeId public_id = add_lookup("a", 7);
  const NodeId forgotten_id = add_lookup("a", 7, NodeVisibility::kPrivate);
  EXPECT_NE(forgotten_id, public_id);
  nodes_.forget_lookups(forgotten_id, 1);
  EXPECT_NE(add_lookup("a", 7, NodeVisibility::kPrivate), add_lookup("a", 7, NodeVisibility::kPrivate));
  EXPECT_EQ(add_lookup("a", 7), public_id);
}

TEST_F(NodeTableTest, MoveCreatesNoCycle) {
  Node& parent = nodes_.get_node(add_lookup("a", 7));
  const Node& child = nodes_.add_lookup(parent, "b", {});
  nodes_.move_entry(parent, kRootNodeId, "a", child, "c");
  EXPECT_EQ(parent.parent_id, kRootNodeId);
  EXPECT_EQ(child.parent_id, parent.id);
}

TEST_F(NodeTableTest, RotationFollowsTheOrderOfUse) {
  const NodeId first_id = add_lookup("a", 7);
  const NodeId second_id = add_lookup("b", 8);
  add_lookup("a", 7);
  EXPECT_EQ(nodes_.rotate_oldest_entry().node->id, second_id);
  EXPECT_EQ(nodes_.rotate_oldest_entry().node->id, first_id);
}

}  // namespace
}  // namespace hlfs

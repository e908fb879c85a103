foreach(directory log failover replication maintenance service routing)
  add_subdirectory(${directory})
endforeach()
rwal_add_library(node PUBLIC rwal_node_routing)

foreach(directory log failover replication maintenance service routing)
  add_subdirectory(${directory})
endforeach()
rwal_add_library(replica PUBLIC rwal_replica_routing)

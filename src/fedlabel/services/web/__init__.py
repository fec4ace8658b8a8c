"""HTTP plumbing shared by site servers, coordinators and the client."""

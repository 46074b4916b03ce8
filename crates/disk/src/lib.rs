//! The file seam under the log.

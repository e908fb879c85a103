# Who feeds the spare

## Problem

The primary of 0.2 sends every byte twice. On separate machines it refused commits at 250,000/s, which PostgreSQL sustained.

# A record to bill from

# Tables for repeat signers

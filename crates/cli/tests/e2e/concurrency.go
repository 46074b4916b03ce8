// Uses the STM and the mutex of etcd's Go client from many goroutines, and prints what they leave behind.
//
//	concurrency ADDRESS...
package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"sync"

	"go.etcd.io/etcd/clientv3"
	"go.etcd.io/etcd/clientv3/concurrency"
)

const workers, turns, accounts = 6, 25, 5

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A key that does not exist counts as 0.
func number(text string) int {
	return must(strconv.Atoi("0" + text))
}

func account(number int) string {
	return fmt.Sprint("account/", number%accounts)
}

// The default isolation reads each later key at the revision of the first, so every attempt sees the true total.
func transfer(client *clientv3.Client, from, to int) {
	must(concurrency.NewSTM(client, func(stm concurrency.STM) error {
		total := 0
		for each := 0; each < accounts; each++ {
			total += number(stm.Get(account(each)))
		}
		if total != 1000*accounts {
			return fmt.Errorf("an attempt saw a total of %d", total)
		}
		stm.Put(account(from), strconv.Itoa(number(stm.Get(account(from)))-1))
		stm.Put(account(to), strconv.Itoa(number(stm.Get(account(to)))+1))
		stm.Put("transfers", strconv.Itoa(number(stm.Get("transfers"))+1))
		return nil
	}))
}

func read(client *clientv3.Client, key string) int {
	for _, row := range must(client.Get(context.Background(), key)).Kvs {
		return number(string(row.Value))
	}
	return 0
}

// Only the mutex keeps two of these from losing a count.
func count(client *clientv3.Client, mutex *concurrency.Mutex) {
	must(0, mutex.Lock(context.Background()))
	must(client.Put(context.Background(), "counter", strconv.Itoa(read(client, "counter")+1)))
	must(0, mutex.Unlock(context.Background()))
}

func main() {
	client := must(clientv3.New(clientv3.Config{Endpoints: os.Args[1:]}))
	for each := 0; each < accounts; each++ {
		must(client.Put(context.Background(), account(each), "1000"))
	}
	var all sync.WaitGroup
	for worker := 0; worker < workers; worker++ {
		all.Add(1)
		go func(worker int) {
			defer all.Done()
			mutex := concurrency.NewMutex(must(concurrency.NewSession(client)), "mutex")
			for turn := 0; turn < turns; turn++ {
				transfer(client, worker, worker+1+turn%(accounts-1))
				count(client, mutex)
			}
		}(worker)
	}
	all.Wait()
	fmt.Printf("%d transfers and %d counts\n", read(client, "transfers"), read(client, "counter"))
}
